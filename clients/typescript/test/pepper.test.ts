// The pepper's rules, against an account service that errs and a box that is broken.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { ed25519 } from "@noble/curves/ed25519.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex as hex } from "@noble/hashes/utils.js";
import { BadAccount, isOtherPepper, parseFleet, type Account, type Outcome } from "../src/index.js";
import { laterFleet } from "../src/protocol/fleet.js";
import { join } from "../src/protocol/primitives.js";
import { ANSWER, COST, FakeFleet, PEPPER, box, credentialsWith, purposeIn } from "./fake-fleet.js";
import { Vault } from "./vault.js";

const PASSWORD = "plum-tree-41";
const KEY = new Uint8Array(32);
const OTHER = new Uint8Array(32).fill(0xb8);
/** It passed for `PEPPER` when the check had three bytes. */
const CHOSEN = join(1, 0x8d, 0xdc, 0x80, new Uint8Array(28));
const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };
const { exchange, again } = ANSWER;

/** Every call that tries a password or replaces a record, but for the repair. */
const CALLS: ((account: Account) => Promise<Outcome>)[] = [
  (account) => account.recover(PASSWORD),
  (account) => account.changePassword(PASSWORD, "quince-hedge-7"),
  (account) => account.replaceKey(PASSWORD, KEY),
  (account) => account.erase(PASSWORD),
  (account) => account.resetPassword(KEY, PASSWORD),
];

test("the pepper is in no message that a box opens, and in nothing that prints", async () => {
  for (const call of CALLS) {
    const fleet = new FakeFleet([box(exchange(1), ANSWER.locked)]);
    const account = fleet.account();
    await fleet.run(call(account));
    assert.equal(fleet.finishes.length, 1);
    const head = credentialsWith(PEPPER).split("~")[0]!;
    for (const { message } of fleet.heard) {
      assert.ok(!hex(message).includes(hex(PEPPER.subarray(0, 8))));
      assert.ok(!Buffer.from(message).includes(head.slice(-20)));
    }
    assert.doesNotMatch(
      inspect(account, { depth: null, compact: true, breakLength: Infinity }),
      /167,\s*167/,
    );
  }
});

test("a record with another pepper or none gets no finish", async () => {
  for (const theirs of [OTHER, CHOSEN, null]) {
    for (const call of CALLS) {
      const fleet = new FakeFleet([box(exchange(1, COST, theirs))]);
      assert.ok(isOtherPepper(await fleet.run(call(fleet.account()))));
      assert.equal(fleet.finishes.length, 0);
    }
  }
});

test("a retry sends no finish once the record has another pepper", async () => {
  for (const call of CALLS) {
    const fleet = new FakeFleet([box([exchange(1), exchange(2, COST, OTHER)], again)]);
    assert.match((await fleet.run(call(fleet.account()))).result, /denied|unknown/);
    assert.equal(fleet.finishes.length, 1);
  }
});

test("a token that says nothing of its pepper replaces no record", async () => {
  const fleet = new FakeFleet([new Vault().store(PASSWORD, KEY).serve]);
  const account = fleet.account();
  account.renew(credentialsWith(PEPPER, false));
  assert.equal((await fleet.run(account.repair(KEY, "quince-hedge-7"))).result, "denied");
  assert.equal(fleet.finishes.length, 0);
  assert.equal((await fleet.run(account.enroll(PASSWORD, KEY))).result, "exists");
});

test("a call that loses to a repair is denied, and leaves nothing in doubt", async () => {
  for (const call of CALLS) {
    const vault = new Vault().store(PASSWORD, KEY);
    const fleet = new FakeFleet([
      (heard) => {
        if (heard.kind === "finish") vault.store(PASSWORD, KEY).record!.pepperCheck = new Uint8Array(16);
        return vault.serve(heard);
      },
    ]);
    const account = fleet.account();
    assert.ok(isOtherPepper(await fleet.run(call(account))));
    assert.deepEqual([fleet.finishes.length, account.receipt], [1, undefined]);
  }
});

test("a box that has missed a repair denies nobody, whatever cost the repair gave", async () => {
  for (const cost of [COST, DEAR]) {
    for (const call of CALLS) {
      const [lagging, current] = [exchange(1, COST, OTHER), exchange(2, cost)];
      const fleet = new FakeFleet([
        (heard) => (heard.kind === "finish" ? ANSWER.locked : purposeIn(heard) === 3 ? current : lagging),
      ]);
      assert.equal((await fleet.run(call(fleet.account()))).result, "locked");
      assert.equal(fleet.finishes.length, 1);
    }
  }
});

test("credentials with no pepper are denied on a peppered fleet", () => {
  const account = new FakeFleet([box(exchange(1))]).account();
  assert.throws(() => account.renew(credentialsWith(new Uint8Array())), BadAccount);
});

test("a cost below the founders' gets no proof", async () => {
  for (const cheaper of [COST, { ...DEAR, lanes: 2 }]) {
    const fleet = new FakeFleet([box(exchange(1, cheaper))]);
    assert.equal((await fleet.run(fleet.account({}, DEAR).recover(PASSWORD))).result, "refused");
    assert.equal(fleet.finishes.length, 0);
  }
});

test("no file that a broken box signs lowers the pepper or the cost", () => {
  const root = ed25519.keygen();
  const shipped = {
    version: 4,
    fleet: "07".repeat(32),
    root: hex(root.publicKey),
    key: "00".repeat(1216),
    stretching: DEAR,
    least_stretching: DEAR,
    pepper: "04".repeat(32),
    sites: [[{ url: "https://vault.example" }]],
  };
  const later = (change: object) => {
    const file = JSON.stringify({ ...shipped, serial: 1, ...change });
    const signature = hex(ed25519.sign(sha256(join("hushvault v2 fleet file", file)), root.secretKey));
    return laterFleet(join(JSON.stringify({ file, signature })), parseFleet(JSON.stringify(shipped)));
  };
  assert.equal(later({ stretching: { ...DEAR, passes: 3 } }).serial, 1);
  for (const change of [
    { pepper: null },
    { pepper: "05".repeat(32) },
    { stretching: { ...DEAR, passes: 1 } },
    { stretching: { ...DEAR, memory_kib: 63 } },
    { stretching: { ...DEAR, lanes: 2 } },
    { least_stretching: COST },
  ]) {
    assert.throws(() => later(change), /changes the pepper or leaves/);
  }
  assert.throws(() => later({ predecessor: { ...shipped, fleet: "08".repeat(32) } }), /names a predecessor/);
});

test("a new password gets the dearer of the file's cost and the record's, even one that rises meanwhile", async () => {
  const next = "quince-hedge-7";
  // Each of these two is higher in one respect.
  const long = { ...COST, passes: 2 };
  const wide = { ...COST, memory_kib: 64 };
  for (const [ofFile, ofRecord, dearer = DEAR] of [
    [COST, DEAR],
    [DEAR, COST],
    [COST, COST],
    [long, wide, wide],
    [wide, long, wide],
  ]) {
    for (const isReset of [false, true]) {
      const vault = new Vault().store(PASSWORD, KEY, ofRecord);
      const fleet = new FakeFleet([
        (heard) => {
          if (ofFile === ofRecord && heard.kind === "finish" && vault.version === 1)
            vault.store(PASSWORD, KEY, DEAR);
          return vault.serve(heard);
        },
      ]);
      const account = fleet.account({}, ofFile, COST);
      const call = isReset ? account.resetPassword(KEY, next) : account.changePassword(PASSWORD, next);
      assert.equal((await fleet.run(call)).result, "changed");
      assert.deepEqual([vault.record!.cost, vault.keyUnder(next)], [dearer, KEY]);
    }
  }
});
