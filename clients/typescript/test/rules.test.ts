// The rules of section 9 of docs/protocol.md, against gateways and boxes that do their worst.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Outcome } from "../src/index.js";
import { Attempt } from "../src/attempt.js";
import { Secrets } from "../src/protocol/password.js";
import { G } from "../src/protocol/primitives.js";
import {
  ANSWER,
  COST,
  FakeFleet,
  HINT,
  box,
  purposeIn,
  shareIn,
  type Heard,
  type Script,
} from "./fake-fleet.js";

const PASSWORD = "plum-tree-41";
const KEY = new Uint8Array(32);
const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };
const { exchange, wrong, again } = ANSWER;

const said = (outcome: Outcome) =>
  "obstacle" in outcome ? `${outcome.result} ${outcome.obstacle}` : outcome.result;
const shares = (fleet: FakeFleet) => new Set(fleet.finishes.map(shareIn)).size;

async function recover(...scripts: Script[]) {
  const fleet = new FakeFleet(scripts);
  return { fleet, result: said(await fleet.run(fleet.account().recover(PASSWORD))) };
}

test("no_account, denied and invalid are not reported while a proof is in doubt", async () => {
  for (const [answer, alone, inDoubt] of [
    [ANSWER.noAccount, "no_account", "unknown overtaken"],
    [ANSWER.expired, "denied", "unknown credentials"],
    [ANSWER.invalid, "invalid", "unknown overtaken"],
  ] as const) {
    assert.equal((await recover(box(answer))).result, alone);
    assert.equal((await recover(box([exchange(1), answer], again))).result, inDoubt);
  }
  assert.equal((await recover(box(exchange(1), again, ANSWER.noAccount))).result, "unknown overtaken");
});

test("no refusal clears the doubt about a proof or an enrollment that has left", async () => {
  for (const refusal of [...Object.values(HINT), "reset", "silence", ANSWER.allowanceSpent] as const) {
    assert.match((await recover(box(refusal))).result, /^(refused|denied)/);
    assert.match((await recover(box(exchange(1), refusal))).result, /^unknown/);
    const fleet = new FakeFleet([box(ANSWER.ticket, refusal)]);
    assert.equal((await fleet.run(fleet.account().enroll(PASSWORD, KEY))).result, "unknown");
  }
});

test("a higher version does not end the doubt either", async () => {
  const { result } = await recover(box([exchange(1), exchange(2)], again, HINT.noMajority));
  assert.equal(result, "unknown no_majority");
});

test("a reset that finds the allowance spent opens a current exchange", async () => {
  const opened = (heard: Heard) => (purposeIn(heard) === 3 ? exchange(1) : ANSWER.allowanceSpent);
  const fleet = new FakeFleet([(heard) => (heard.kind === "open" ? opened(heard) : ANSWER.changed)]);
  assert.equal(said(await fleet.run(fleet.account().recover(PASSWORD))), "refused allowance_spent");
  assert.equal(said(await fleet.run(fleet.account().resetPassword(KEY, PASSWORD))), "changed");
});

test("a reset with another key is invalid, even if it had to open again", async () => {
  const fleet = new FakeFleet([box([exchange(1), exchange(2)], again, ANSWER.otherKey)]);
  assert.equal(said(await fleet.run(fleet.account().resetPassword(KEY, PASSWORD))), "invalid");
  assert.equal(fleet.finishes.length, 2);
});

test("a reset outlasts more than four other writes, and ends at its deadline", async () => {
  const reset = async (...answers: (typeof again)[]) => {
    const fleet = new FakeFleet([box(exchange(1), ...answers)]);
    return (await fleet.run(fleet.account().resetPassword(KEY, PASSWORD))).result;
  };
  assert.equal(await reset(...Array(6).fill(again), ANSWER.changed), "changed");
  assert.equal(await reset(again), "unknown");
});

test("a key that does not open is no answer", async () => {
  assert.equal((await recover(box(exchange(1), ANSWER.forgedKey))).result, "unknown false_fleet");
});

test("locked is reported even while a proof is in doubt", async () => {
  assert.equal(
    (await recover(box(exchange(1), "silence"), box(ANSWER.locked, ANSWER.locked))).result,
    "locked",
  );
  const { fleet, result } = await recover(box([exchange(1), ANSWER.locked], again, ANSWER.locked));
  const [first, ...copies] = fleet.finishes.map(({ message }) => message);
  assert.deepEqual([result, copies], ["locked", [first]]);
});

test("a locked account whose last try is never settled is unknown, and gets no other proof", async () => {
  for (const reply of [again, "silence"] as const) {
    const { fleet, result } = await recover(box([exchange(1), ANSWER.locked], again, reply));
    assert.match(result, /^unknown/);
    for (const { message } of fleet.finishes) assert.deepEqual(message, fleet.finishes[0]!.message);
  }
});

test("the tenth wrong try hears its verdict, though the next open finds the account locked", async () => {
  assert.equal((await recover(box([exchange(1), ANSWER.locked], again, wrong))).result, "wrong");
});

test("the same password typed again after unknown keeps its share, and any other gets a new one", async () => {
  const fleet = new FakeFleet([box(exchange(1), "reset")]);
  const account = fleet.account();
  for (const typed of [PASSWORD, "another one", PASSWORD]) await fleet.run(account.recover(typed));
  assert.equal(shares(fleet), 2);
  fleet.scripts = [box(exchange(1), again, wrong)];
  assert.equal(said(await fleet.run(account.recover(PASSWORD))), "wrong");
  assert.equal(shares(fleet), 2);
  await fleet.run(account.recover(PASSWORD));
  assert.equal(shares(fleet), 3);
});

test("an erasure that is asked for again hears what it did, though the record is gone", async () => {
  const fleet = new FakeFleet([box(exchange(1), "reset")]);
  const account = fleet.account();
  assert.equal((await fleet.run(account.erase(PASSWORD))).result, "unknown");
  const isOfTheTry = (heard: Heard) => heard.kind === "finish" || purposeIn(heard) === 4;
  fleet.scripts = [
    (heard) =>
      isOfTheTry(heard) ? ANSWER.changed : purposeIn(heard) === 5 ? ANSWER.unseen(2) : ANSWER.noAccount,
  ];
  await fleet.run(fleet.sleep(3600_000));
  assert.equal(said(await fleet.run(account.erase(PASSWORD))), "erased");
});

test("a try answers four shares at most, all with one x", async () => {
  const { fleet, result } = await recover(
    box(
      [1, 2, 3, 4, 5, 6].map((version) => exchange(version)),
      again,
    ),
  );
  assert.deepEqual([result, fleet.finishes.length, shares(fleet)], ["unknown overtaken", 4, 1]);
});

test("a box that lags gets no proof", async () => {
  const lagging = box([exchange(2), exchange(1)], again, wrong);
  const isCurrent = (heard: Heard) => heard.kind === "open" && purposeIn(heard) === 3;
  const { fleet, result } = await recover((heard) => (isCurrent(heard) ? HINT.working : lagging(heard)));
  assert.deepEqual([result, fleet.finishes.length], ["unknown no_answer", 1]);
});

test("a current exchange for an older record shows a rollback, and gets its proof", async () => {
  const { fleet, result } = await recover(box([exchange(2), exchange(1)], again, wrong));
  assert.deepEqual([result, fleet.finishes.length, shares(fleet)], ["wrong", 2, 1]);
});

test("a key from an older version is never written back", () => {
  const owner = { fleet: KEY, account: "ana" };
  const password = new Secrets(KEY, COST);
  const change = Attempt.toTry(password, owner, { kind: "change", record: password.record(KEY, owner) }, 1);
  const ticket = { sealed: new Uint8Array(320), key: KEY };
  const sealFor = (version: number) =>
    change.seal({ kind: "exchange", ticket, share: G.toBytes(), version, cost: COST }, "ana", []);
  assert.ok(sealFor(1));
  assert.throws(() => sealFor(2), { why: "overtaken" });
});

test("a record's own cost is used before any proof, if the app accepts it", async () => {
  const { fleet } = await recover(box(exchange(1, DEAR), wrong));
  assert.deepEqual([fleet.stretched, fleet.finishes.length], [[COST, DEAR], 1]);
  const greedy = await recover(box(exchange(1, { ...DEAR, memory_kib: 2 ** 22 }), wrong));
  assert.deepEqual(
    [greedy.result, greedy.fleet.stretched, greedy.fleet.finishes],
    ["refused cost", [COST], []],
  );
});

test("a try whose proof has left takes no second x when the cost changes", async () => {
  const { fleet, result } = await recover(box([exchange(1), exchange(2, DEAR)], again, wrong));
  assert.deepEqual([result, fleet.finishes.length], ["unknown overtaken", 1]);
});

test("a prepared app sends one call for each try, and lists its own typos", async () => {
  const fleet = new FakeFleet([box(exchange(1), wrong)]);
  const account = fleet.account();
  await fleet.run(account.prepare());
  for (const typed of ["first typo", "second typo"]) await fleet.run(account.recover(typed));
  assert.deepEqual(
    fleet.heard.map(({ kind }) => kind),
    ["open", "finish", "finish"],
  );
  const [first, second] = fleet.finishes;
  assert.deepEqual(second!.message.subarray(70, 103), Uint8Array.of(1, ...first!.message.subarray(5, 37)));
});

test("an enrollment follows vacant to its version, under one id", async () => {
  const fleet = new FakeFleet([box(ANSWER.ticket, ANSWER.vacant(2), ANSWER.enrolled)]);
  assert.equal(said(await fleet.run(fleet.account().enroll(PASSWORD, KEY))), "enrolled");
  const [first, second] = fleet.finishes.map(({ message }) => message);
  assert.deepEqual(second, first!.with(17, 2));
});

test("a double click is one guess", async () => {
  const fleet = new FakeFleet([box(exchange(1), wrong)]);
  const account = fleet.account();
  const outcomes = await fleet.run(Promise.all([account.recover(PASSWORD), account.recover(PASSWORD)]));
  assert.deepEqual([outcomes.map(said), fleet.finishes.length], [["wrong", "invalid"], 1]);
});

test("cancelling is refused before the proof leaves, and unknown after", async () => {
  for (const [script, expected] of [
    [box("silence"), "refused cancelled"],
    [box(exchange(1), "silence"), "unknown cancelled"],
  ] as const) {
    const [fleet, cancel] = [new FakeFleet([script]), new AbortController()];
    void fleet.sleep(500).then(() => cancel.abort());
    assert.equal(said(await fleet.run(fleet.account().recover(PASSWORD, cancel))), expected);
    assert.deepEqual([fleet.now, fleet.timers], [500, 0]);
  }
});

test("text with no UTF-8 form is refused, and nothing is sent", async () => {
  const fleet = new FakeFleet([box(exchange(1), wrong)]);
  const [account, broken] = [fleet.account(), "half \ud83d a pair"];
  for (const call of [
    account.recover(broken),
    account.enroll(broken, KEY),
    account.changePassword(PASSWORD, broken),
  ]) {
    assert.equal((await call).result, "invalid");
  }
  assert.deepEqual(fleet.heard, []);
});

test("an engine without Unicode 14's tables tries only passwords in ASCII", async (t) => {
  t.mock.method(String.prototype, "normalize", function (this: string) {
    return String(this);
  });
  const fleet = new FakeFleet([box(exchange(1), wrong)]);
  assert.equal((await fleet.run(fleet.account().recover("cafe\u0301-41"))).result, "invalid");
  assert.equal(fleet.heard.length, 0);
  assert.equal((await fleet.run(fleet.account().recover(PASSWORD))).result, "wrong");
});
