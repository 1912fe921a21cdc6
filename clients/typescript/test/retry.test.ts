// The rules of section 8 that a real fleet cannot be made to show on demand.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Errand } from "../src/attempt.js";
import * as errands from "../src/errands.js";
import { Exchange } from "../src/exchange.js";
import { Secrets } from "../src/password.js";
import { G } from "../src/primitives.js";
import type { Call, Reply } from "../src/reply.js";
import { retry } from "../src/retry.js";
import { Route } from "../src/route.js";

const owner = { fleet: new Uint8Array(32), account: "ana" };
const secrets = await Secrets.stretch("plum-tree-41", owner, { memory_kib: 8, passes: 1, lanes: 1 });
const exchange = new Exchange(secrets, owner);
const recovery = errands.recover("token", exchange);

type Script = (call: Call) => Reply | Promise<Reply>;

const WRONG: Reply = { result: "wrong", guessesLeft: 0 };
const UNKNOWN: Reply = { result: "unknown" };
const silence = () => new Promise<Reply>(() => {});

/** A box that holds `version` of the record, and answers a proof by `verdict`. */
const holding =
  (version: number, verdict: Script): Script =>
  (call) =>
    call === "begin" ? { result: "share", share: G.toBytes(), version } : verdict(call);

/** Runs an errand against one scripted box in each site, and lists the requests as "box call". */
async function play<T extends { result: string }>(errand: Errand<T>, boxes: Script[], deadlineMs = 1500) {
  const sent: string[] = [];
  const outcome = await retry(
    {
      route: new Route(
        boxes.map((_, port) => [{ host: "", port }]),
        0,
      ),
      deadline: performance.now() + deadlineMs,
      dial:
        async ({ port }) =>
        async (call) => {
          sent.push(`${port} ${call}`);
          return boxes[port]!(call);
        },
    },
    errand,
  );
  return { result: outcome.result, sent };
}

test("no_account is not reported while a proof is in doubt", async () => {
  const empty: Script = () => ({ result: "no_account" });
  assert.equal((await play(recovery, [empty])).result, "no_account");
  assert.equal((await play(recovery, [holding(1, () => UNKNOWN), empty])).result, "unknown");
});

test("a key that does not open is no answer", async () => {
  const forged: Reply = {
    result: "key",
    proof: new Uint8Array(32),
    parcel: new Uint8Array(64),
    guessesLeft: 10,
  };
  assert.equal((await play(recovery, [holding(1, () => forged)])).result, "unknown");
});

test("a refused proof is not in doubt, and its box is left alone for as long as it asks", async () => {
  const busy = holding(1, () => ({ result: "refused", reason: "overload", retryAfterMs: 5000 }));
  assert.deepEqual(await play(recovery, [busy]), { result: "refused", sent: ["0 begin", "0 finish"] });
});

test("locked waits for a proof that is outstanding, but not for ever", async () => {
  const heard = new EventTarget();
  const locked: Script = () => (heard.dispatchEvent(new Event("locked")), { result: "locked" });
  const late = () =>
    new Promise((resolve) => heard.addEventListener("locked", resolve)).then(() => sleep(20, WRONG));
  assert.equal((await play(recovery, [holding(1, late), locked], 10_000)).result, "wrong");
  assert.equal((await play(recovery, [holding(1, silence), locked], 10_000)).result, "locked");
});

test("a box that lags gets no proof", async () => {
  const { sent } = await play(recovery, [holding(2, () => UNKNOWN), holding(1, () => WRONG)]);
  assert.ok(sent.includes("1 begin") && !sent.includes("1 finish"));
});

test("a higher version ends the doubt about earlier proofs", async () => {
  const refusing = holding(2, () => ({ result: "refused", reason: "no_majority", retryAfterMs: 5000 }));
  assert.equal((await play(recovery, [holding(1, () => UNKNOWN), refusing])).result, "refused");
});

test("a key from an older version is never written back", async () => {
  const change = errands.change("token", exchange, secrets.record(new Uint8Array(32)), 1);
  assert.deepEqual(await play(change, [holding(2, silence)]), { result: "overtaken", sent: ["0 begin"] });
});

test("four silent boxes do not keep the client from a fifth", async () => {
  const boxes = [silence, silence, silence, silence, holding(1, () => WRONG)];
  assert.equal((await play(recovery, boxes, 10_000)).result, "wrong");
});
