// Another device writes while a call is under way.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Account, Outcome } from "../src/index.js";
import { ANSWER, COST, FakeFleet, HINT, type Heard } from "./fake-fleet.js";
import { RECOVER_AGAIN, Vault, isWritingTry } from "./vault.js";

const [OLD, NEW, RIVALS] = ["plum-tree-41", "pear-orchard-77", "quince-hedge-7"];
const [KEY, NEW_KEY] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };

type Request = (account: Account) => Promise<Outcome>;
const recover: Request = (account) => account.recover(OLD);
const change: Request = (account) => account.changePassword(OLD, NEW);
const reset: Request = (account) => account.resetPassword(KEY, NEW);

/** The rival acts just before each `Finish`, and may have the box give another answer. */
async function race(request: Request, rival: (vault: Vault, earlier: number, heard: Heard) => unknown) {
  const vault = new Vault().store(OLD, KEY);
  let earlier = 0;
  const fleet = new FakeFleet([
    (heard) => {
      const said = heard.kind === "finish" && rival(vault, earlier++, heard);
      return said instanceof Uint8Array ? said : vault.serve(heard);
    },
  ]);
  const { result } = await fleet.run(request(fleet.account()));
  return { result, vault, fleet };
}

function erase(vault: Vault): void {
  [vault.record, vault.version] = [undefined, vault.version + 1];
}

test("a change of password goes on as if it had begun after its rival", async () => {
  const lost = await race(change, (vault, earlier) => earlier === 1 && vault.store(RIVALS, KEY));
  assert.deepEqual([lost.result, lost.vault.guessesLeft], ["wrong", 9]);
  const rekeyed = await race(change, (vault, earlier) => earlier === 1 && vault.store(OLD, NEW_KEY));
  assert.deepEqual([rekeyed.result, rekeyed.vault.keyUnder(NEW)], ["changed", NEW_KEY]);
});

// See journal/bugs/change-outlives-a-rollback.md.
test("a change of password does not bring back a key whose version a rollback has handed out again", async () => {
  for (const [password, result, inForce, guessesLeft] of [
    [OLD, "changed", NEW, 10],
    [RIVALS, "wrong", RIVALS, 9],
  ] as const) {
    const { vault, ...seen } = await race(change, (vault, earlier) => {
      if (earlier === 1) Object.assign(vault, { era: 1, version: 0 }).store(password, NEW_KEY);
    });
    assert.deepEqual(
      [seen.result, vault.keyUnder(inForce), vault.guessesLeft],
      [result, NEW_KEY, guessesLeft],
    );
  }
});

test("nor does its repeat", async () => {
  const vault = new Vault().store(OLD, KEY);
  const fleet = new FakeFleet([
    (heard) => (isWritingTry(heard) && vault.era === 0 ? HINT.working : vault.serve(heard)),
  ]);
  const account = fleet.account();
  assert.equal((await fleet.run(change(account))).result, "unknown");
  Object.assign(vault, { era: 1, version: 0 }).store(OLD, NEW_KEY);
  const { result } = await fleet.run(change(account));
  assert.deepEqual([result, vault.keyUnder(NEW), vault.guessesLeft], ["changed", NEW_KEY, 10]);
});

test("a change that lands while its key is read again is reported, and costs no guess", async () => {
  let withheld: Heard;
  const { result, vault } = await race(change, (vault, earlier, heard) => {
    if (earlier === 2) vault.serve(withheld);
    withheld = heard;
    return earlier === 1 && ANSWER.again;
  });
  assert.deepEqual([result, vault.keyUnder(NEW), vault.version, vault.guessesLeft], ["changed", KEY, 2, 10]);
});

test("a write that loses the last version to a rival is invalid, unless it made that version", async () => {
  for (const [hasWon, resets] of [false, true].flatMap((it) => [[it], [it, true]])) {
    const { result } = await race(
      resets ? reset : (account) => account.replaceKey(OLD, NEW_KEY),
      (vault, earlier, heard) => {
        if (earlier > 0) return ANSWER.tooManyChanges;
        hasWon ? vault.serve(heard) : vault.store(OLD, KEY);
        return ANSWER.again;
      },
    );
    assert.equal(result, hasWon ? "changed" : "invalid");
  }
});

test("a recovery goes on at the cost of its rival's record", async () => {
  const { result, vault } = await race(
    recover,
    (vault, earlier) => earlier === 0 && vault.store(OLD, KEY, DEAR),
  );
  assert.deepEqual([result, vault.guessesLeft], ["key", 10]);
});

test("a call that a write and then an erasure overtake hears that there is no account", async () => {
  for (const request of [recover, change, reset]) {
    const twice = await race(request, (vault, earlier) =>
      earlier === 0 ? vault.store(OLD, KEY) : erase(vault),
    );
    const hidden = await race(request, (vault, earlier) => earlier === 0 && (erase(vault), ANSWER.again));
    assert.deepEqual([twice.result, hidden.result], ["no_account", "no_account"]);
  }
});

test("a change of password outlasts more than four rivals, since each round begins with a key", async () => {
  const { result } = await race(
    change,
    (vault, earlier, heard) => earlier < 12 && isWritingTry(heard) && vault.store(OLD, KEY),
  );
  assert.equal(result, "changed");
});

test("a fresh x earns a false box no more shares", async () => {
  const costs = await race(recover, (vault, earlier) => vault.store(OLD, KEY, earlier % 2 ? COST : DEAR));
  assert.deepEqual([costs.result, costs.fleet.finishes.length], ["refused", 4]);
});

test("a reset that loses race after race does not back off", async () => {
  const { result } = await race(reset, (vault, earlier) => earlier < 20 && vault.store(OLD, KEY));
  assert.equal(result, "changed");
});

test("a reset takes the ticket that answers its finish", async () => {
  const vault = new Vault().store(OLD, KEY);
  const opens: Heard[] = [];
  const fleet = new FakeFleet([
    (heard) => {
      if (heard.kind === "open") opens.push(heard);
      const isFirst = heard.kind === "finish" && vault.version === 1;
      return isFirst ? vault.store(OLD, KEY).serve(opens[0]!) : vault.serve(heard);
    },
  ]);
  assert.deepEqual([(await fleet.run(reset(fleet.account()))).result, opens.length], ["changed", 1]);
});

/** A rival stores this key just before that `Finish`, which is answered with the next ticket, as answer `number`. */
async function handed(request: Request, finish: number, key: Uint8Array, number = 0) {
  const vault = new Vault().store(OLD, KEY);
  const opens: Heard[] = [];
  let finishes = 0;
  const fleet = new FakeFleet([
    (heard) => {
      if (heard.kind === "open") opens.push(heard);
      if (heard.kind !== "finish" || finishes++ !== finish) return vault.serve(heard);
      return Uint8Array.of(number, ...(vault.store(OLD, key).serve(opens[0]!) as Uint8Array).subarray(1));
    },
  ]);
  const { result } = await fleet.run(request(fleet.account()));
  return { seen: [result, opens.length, finishes], vault };
}

test("a try takes the ticket that answers its finish", async () => {
  const replace: Request = (account) => account.replaceKey(OLD, NEW_KEY);
  assert.deepEqual((await handed(replace, 0, KEY)).seen, ["changed", 1, 2]);
  assert.deepEqual((await handed(recover, 0, KEY)).seen, ["key", 1, 2]);
});

test("a change of password recovers the key anew, under the ticket that it is given, unless the key is the same", async () => {
  const same = await handed(change, 1, KEY, 16);
  assert.deepEqual([same.seen, same.vault.keyUnder(NEW)], [["changed", 1, 3], KEY]);
  const other = await handed(change, 1, NEW_KEY);
  assert.deepEqual([other.seen, other.vault.keyUnder(NEW)], [["changed", 1, 4], NEW_KEY]);
});

test("a recovery says so when it has lost before", async () => {
  const aims: unknown[] = [];
  await race(
    recover,
    (vault, earlier, heard) => aims.push(heard.message[69]) && earlier < 2 && vault.store(OLD, KEY),
  );
  assert.deepEqual(aims, [0, RECOVER_AGAIN, RECOVER_AGAIN]);
});

// Under an older ticket it could count as before a reset that another device has made since, whose password would then stay.
test("a reset takes no ticket that was asked for before it", async () => {
  const vault = new Vault().store(OLD, KEY);
  let opens = 0;
  const fleet = new FakeFleet([(heard) => ((opens += Number(heard.kind === "open")), vault.serve(heard))]);
  const account = fleet.account();
  await fleet.run(account.prepare());
  assert.deepEqual([(await fleet.run(reset(account))).result, opens], ["changed", 2]);
});

// A recall has the present count, which the later try has been told.
test("a wrong try that is recalled within its call reports the count that it left", async () => {
  const vault = new Vault().store(OLD, KEY);
  const fleet = new FakeFleet([
    (heard) => {
      const answer = vault.serve(heard);
      if (heard.kind !== "finish" || !vault.record) return answer;
      vault.wrong.push("another's");
      erase(vault);
      return ANSWER.again;
    },
  ]);
  assert.deepEqual(await fleet.run(fleet.account().recover(NEW)), { result: "wrong", guessesLeft: 9 });
});
