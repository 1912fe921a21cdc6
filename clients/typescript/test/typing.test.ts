// Stretching while the person types, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Account, Field } from "../src/index.js";
import { ANSWER, COST, FakeFleet, box, credentialsWith, shareIn, type Script } from "./fake-fleet.js";

const PASSWORD = "plum-tree-41";
const NEW_PASSWORD = "quince-bush-58";
const KEY = new Uint8Array(32).fill(7);
const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };
const STRETCH_MS = 200;
const { exchange, wrong } = ANSWER;

async function prepared(script: Script = box(exchange(1), wrong)) {
  const fleet = new FakeFleet([script]);
  fleet.stretchMs = STRETCH_MS;
  const account = fleet.account();
  await fleet.run(account.prepare());
  return { fleet, account };
}

const wait = (fleet: FakeFleet, ms: number) => fleet.run(fleet.sleep(ms));
const texts = ({ runs }: FakeFleet) => runs.map(({ text }) => text);
const isWiped = (bytes: Uint8Array) => bytes.every((byte) => byte === 0);

async function type(fleet: FakeFleet, account: Account, field: Field, text: string, gapMs = 150) {
  for (let length = 1; length <= text.length; length++) {
    account.typed(field, text.slice(0, length));
    await wait(fleet, gapMs);
  }
}

/** How long after the tap its `finish` left. */
async function delayOf(fleet: FakeFleet, tap: () => Promise<unknown>): Promise<number> {
  const tappedAt = fleet.now;
  const earlier = fleet.finishes.length;
  await fleet.run(tap());
  return fleet.finishes[earlier]!.at - tappedAt;
}

test("no packet before the tap depends on the text or on its timing", async (t) => {
  t.mock.method(Math, "random", () => 0.5);
  async function packets(text: string, gapMs: number) {
    // The first site is silent and the second names another cost, so the client retries while the person types.
    const fleet = new FakeFleet([() => "silence", box(["reset", exchange(1, DEAR)], wrong)]);
    fleet.stretchMs = STRETCH_MS;
    const account = fleet.account({ site: undefined });
    void account.prepare();
    await type(fleet, account, "current", text, gapMs);
    await type(fleet, account, "new", text, gapMs);
    await wait(fleet, 60_000 - fleet.now);
    assert.equal(fleet.runs.length > 0, text !== "");
    assert.deepEqual(fleet.finishes, []);
    return fleet.heard;
  }
  const untouched = await packets("", 0);
  assert.ok(untouched.some(({ at, kind }) => kind === "open" && at > 500));
  for (const gapMs of [1, 37, 150, 900])
    for (const text of [PASSWORD, "é".repeat(30)]) assert.deepEqual(await packets(text, gapMs), untouched);
});

test("a typed password costs the tap nothing: recovery, enrollment, and both of a change", async () => {
  const recovery = await prepared();
  await type(recovery.fleet, recovery.account, "current", PASSWORD);
  await wait(recovery.fleet, 50);
  assert.equal(await delayOf(recovery.fleet, () => recovery.account.recover(PASSWORD)), 0);
  assert.equal(texts(recovery.fleet)[0], "plum", "shorter text is not stretched");

  const enrollment = await prepared(box([ANSWER.noAccount, ANSWER.ticket], ANSWER.enrolled));
  await type(enrollment.fleet, enrollment.account, "new", PASSWORD, 250);
  assert.equal(await delayOf(enrollment.fleet, () => enrollment.account.enroll(PASSWORD, KEY)), 0);

  // The first field's last stretch is pushed aside by the second field, and is made up for afterwards.
  const { fleet, account } = await prepared();
  await type(fleet, account, "current", PASSWORD, 10);
  await type(fleet, account, "new", NEW_PASSWORD, 10);
  await wait(fleet, 2 * STRETCH_MS);
  assert.deepEqual(texts(fleet).slice(-2), [NEW_PASSWORD, PASSWORD]);
  assert.equal(await delayOf(fleet, () => account.changePassword(PASSWORD, NEW_PASSWORD)), 0);
});

test("older text never delays the latest, and the tap joins a stretch that is running", async () => {
  const { fleet, account } = await prepared();
  await type(fleet, account, "current", PASSWORD, 30);
  assert.equal(await delayOf(fleet, () => account.recover(PASSWORD)), STRETCH_MS - 30);
  for (const [at, { text, from }] of fleet.runs.entries()) {
    assert.equal(from, 30 * (text.length - 1));
    if (at > 0) assert.equal(fleet.runs[at - 1]!.until, from, "two ran at once");
  }
});

test("the tap's own text counts, whatever the app reported", async () => {
  async function recordAfter(report: (account: Account) => void, pauseMs: number) {
    const { fleet, account } = await prepared(box([ANSWER.noAccount, ANSWER.ticket], ANSWER.enrolled));
    report(account);
    await wait(fleet, pauseMs);
    const delay = await delayOf(fleet, () => account.enroll(PASSWORD, KEY));
    assert.ok(fleet.runs.every(({ until }) => until! <= pauseMs || until === pauseMs + STRETCH_MS));
    // What comes before the record is the write's random id.
    return { record: fleet.finishes[0]!.message.slice(17), delay };
  }
  const { record } = await recordAfter(() => {}, 0);
  for (const pauseMs of [50, 500]) {
    const other = await recordAfter((account) => account.typed("new", `${PASSWORD}x`), pauseMs);
    assert.deepEqual(other, { record, delay: STRETCH_MS });
  }
  // The same text in NFKC, and in the other field.
  const same = await recordAfter((account) => account.typed("current", "ｐlum-tree-41"), 500);
  assert.deepEqual(same, { record, delay: 0 });
});

test("a result is not used at another cost or with another pepper", async () => {
  const fleet = new FakeFleet([box(exchange(1, DEAR), wrong)]);
  const account = fleet.account();
  account.typed("current", PASSWORD);
  account.typed("new", NEW_PASSWORD);
  await wait(fleet, 1);
  fleet.stretched.length = 0;
  await fleet.run(account.prepare());
  await wait(fleet, 1);
  assert.deepEqual([fleet.stretched, texts(fleet).at(-1)], [[DEAR, DEAR], PASSWORD]);
  account.renew(credentialsWith(new Uint8Array(32).fill(1)));
  await wait(fleet, 1);
  assert.deepEqual(fleet.stretched, [DEAR, DEAR, DEAR, DEAR]);

  // Here only the tap's own `open` names the cost.
  const cold = new FakeFleet([box(exchange(1, DEAR), wrong)]);
  const unprepared = cold.account();
  unprepared.typed("current", PASSWORD);
  await wait(cold, 1);
  assert.equal((await cold.run(unprepared.recover(PASSWORD))).result, "wrong");
  assert.deepEqual(cold.stretched, [COST, DEAR]);
});

test("each tap uses up its result, and has an x of its own", async () => {
  const { fleet, account } = await prepared();
  account.typed("current", PASSWORD);
  await wait(fleet, STRETCH_MS);
  assert.equal(await delayOf(fleet, () => account.recover(PASSWORD)), 0);
  assert.equal(await delayOf(fleet, () => account.recover(PASSWORD)), STRETCH_MS);
  assert.equal(new Set(fleet.finishes.map(shareIn)).size, 2);
});

test("nothing is left of older text, of a cleared field, or of a screen that has ended", async () => {
  const { fleet, account } = await prepared(box(exchange(1), ANSWER.changed));
  const kept = () =>
    fleet.runs.filter((run) => !isWiped(run.password) || !isWiped(run.stretched)).map(({ text }) => text);
  await type(fleet, account, "current", PASSWORD, 250);
  assert.deepEqual(kept(), [PASSWORD]);
  account.typed("current", "");
  assert.deepEqual(kept(), []);

  await type(fleet, account, "current", PASSWORD, 250);
  await type(fleet, account, "new", NEW_PASSWORD, 250);
  assert.equal((await fleet.run(account.resetPassword(KEY, NEW_PASSWORD))).result, "changed");
  assert.deepEqual(kept(), []);

  const screen = new AbortController();
  await fleet.run(account.prepare({ signal: screen.signal }));
  await type(fleet, account, "current", PASSWORD, 250);
  screen.abort();
  assert.deepEqual(kept(), []);
});

test("one screen stretches ahead a hundred times at most, and the tap still works", async () => {
  const { fleet, account } = await prepared();
  await type(fleet, account, "current", "a".repeat(300), 5);
  assert.equal(fleet.runs.length, 100);
  assert.equal(await delayOf(fleet, () => account.recover("a".repeat(300))), STRETCH_MS);
});

test("keys that come during a call wait for it, and a cancelled tap stops the stretch that it joined", async () => {
  const { fleet, account } = await prepared();
  const tap = account.recover(PASSWORD);
  await type(fleet, account, "current", "retyped", 10);
  await fleet.run(tap);
  assert.deepEqual(
    fleet.runs.map(({ text, from }) => [text, from]),
    [
      [PASSWORD, 0],
      ["retyped", STRETCH_MS],
    ],
  );

  const stop = new AbortController();
  const cancelled = account.recover("retyped", { signal: stop.signal });
  await wait(fleet, 10);
  stop.abort();
  assert.equal((await fleet.run(cancelled)).result, "refused");
  await wait(fleet, 1000);
  assert.deepEqual(
    [fleet.runs.at(-1)!.until, fleet.runs.length, fleet.finishes.length],
    [STRETCH_MS + 10, 2, 1],
  );
});
