// No spelling costs a right password a guess, whichever the record has and whenever it changes.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Account, Outcome } from "../src/index.js";
import { Secrets, jobFor } from "../src/protocol/password.js";
import { Pepper } from "../src/protocol/pepper.js";
import { SPELLINGS, type Spelling } from "../src/protocol/spelling.js";
import { COST, FakeFleet, OWNER, PEPPER, fakeStretch } from "./fake-fleet.js";
import { Phone, isFinish } from "./troubled-phone.js";
import { Vault } from "./vault.js";

const [PERSIAN, ASCII] = ["۸۳۰۲۹۱۷", "8302917"];
const KEY = new Uint8Array(32).fill(5);

type Call = (account: Account, text: string) => Promise<Outcome>;
const recover: Call = (account, text) => account.recover(text);
const change: Call = (account, text) => account.changePassword(text, text);
const replace: Call = (account, text) => account.replaceKey(text, KEY);
const erase: Call = (account, text) => account.erase(text);
const reset: Call = (account, text) => account.resetPassword(KEY, text);
const TRIES = new Map([
  [recover, "key"],
  [change, "changed"],
  [replace, "changed"],
  [erase, "erased"],
]);

function recordIn(spelling: Spelling, text: string) {
  const pepper = new Pepper(PEPPER, OWNER);
  const output = fakeStretch(jobFor(text, OWNER, COST, pepper, spelling));
  return new Secrets(output, COST, pepper, spelling).record(KEY, OWNER);
}

function store(vault: Vault, spelling: Spelling, text: string): Vault {
  vault.store(text, KEY).record = recordIn(spelling, text);
  return vault;
}

async function resultOf(call: Call, text: string, fleet: FakeFleet) {
  fleet.seals = false;
  return (await fleet.run(call(fleet.account(), text))).result;
}

test("a PIN opens from any keypad, and with whatever a paste adds", async () => {
  const fleet = new FakeFleet([new Vault().serve]);
  await fleet.run(fleet.account().enroll(PERSIAN, KEY));
  for (const text of [PERSIAN, ASCII, "٨٣٠٢٩١٧", "\ufeff\u202a८३०२९१७\u202c \n"])
    assert.equal(await resultOf(recover, text, fleet), "key");
  assert.equal(await resultOf(recover, "\u200e ", fleet), "invalid");
  assert.equal(await resultOf(recover, "۸۳۰۲۹۱۸", fleet), "wrong");
});

test("a record of either spelling takes the password as it was typed", async () => {
  for (const spelling of SPELLINGS)
    for (const text of [ASCII, PERSIAN, "\ufeffplum tree "])
      for (const [call, expected] of TRIES)
        assert.equal(
          await resultOf(call, text, new FakeFleet([store(new Vault(), spelling, text).serve])),
          expected,
        );
});

test("a spelling that changes between open and finish costs no guess", async () => {
  for (const [before, after] of [SPELLINGS, SPELLINGS.toReversed()]) {
    for (const [call, expected] of TRIES) {
      const vault = store(new Vault(), before, PERSIAN);
      const fleet = new FakeFleet([
        (heard) => {
          if (heard.kind === "finish" && vault.version === 1) store(vault, after, PERSIAN);
          return vault.serve(heard);
        },
      ]);
      assert.deepEqual([await resultOf(call, PERSIAN, fleet), vault.wrong], [expected, []]);
    }
  }
});

test("a new password is folded, and a new key keeps the spelling, whatever the text", async () => {
  for (const text of [PERSIAN, ASCII]) {
    for (const call of [change, reset, replace]) {
      const vault = store(new Vault(), "nfkc", text);
      assert.equal(await resultOf(call, text, new FakeFleet([vault.serve])), "changed");
      assert.deepEqual(vault.record, recordIn(call === replace ? "nfkc" : "folded", text));
    }
  }
});

test("only an unprepared password that folding changes is stretched twice", async () => {
  for (const [text, isPrepared, stretched] of [
    [ASCII, false, [ASCII]],
    [PERSIAN, true, [PERSIAN]],
    [PERSIAN, false, [ASCII, PERSIAN]],
  ] as const) {
    const fleet = new FakeFleet([store(new Vault(), "nfkc", text).serve]);
    const account = fleet.account();
    if (isPrepared) {
      await fleet.run(account.prepare());
      account.typed("current", text);
    }
    assert.equal((await fleet.run(account.recover(text))).result, "key");
    assert.deepEqual(
      fleet.runs.map((run) => run.text),
      stretched,
    );
  }
});

test("a typo from another keypad is the same guess only where it is the same password", async () => {
  for (const isLost of [false, true]) {
    for (const spelling of SPELLINGS) {
      const phone = new Phone();
      store(phone.vault, spelling, spelling === "nfkc" ? PERSIAN : "plum-tree-41");
      if (isLost) await phone.doubt((it) => it.recover(ASCII), "lose", isFinish);
      else assert.equal(await phone.ask((it) => it.recover(ASCII)), "wrong 9");
      assert.equal(await phone.ask((it) => it.recover(PERSIAN)), spelling === "nfkc" ? "key 9" : "wrong 9");
    }
  }
});
