// Our Argon2id against the RFC and another implementation, and what it leaves in memory. docs/vectors.json is in vectors.test.ts.

import assert from "node:assert/strict";
import { randomBytes, randomInt } from "node:crypto";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { bytesToHex as hex } from "@noble/hashes/utils.js";
import { argon2id } from "hash-wasm";
import { platformFor } from "#platform";
import { Argon2, fillerFor, type Helper } from "../src/platform/argon2.js";
import { stretcher } from "../src/platform/stretcher.js";
import { serve, type Order, type Reply, type Start } from "../src/platform/worker.js";
import type { Job } from "../src/protocol/password.js";

const NEVER = new AbortController().signal;
const SMALL = { memory_kib: 256, passes: 2, lanes: 4 };

const jobAt = (cost = SMALL): Job => ({
  password: Uint8Array.from(randomBytes(randomInt(1, 300))),
  salt: randomBytes(32),
  cost,
});

const expected = ({ password, salt, cost: { memory_kib, passes, lanes } }: Job) =>
  argon2id({
    password,
    salt,
    memorySize: memory_kib,
    iterations: passes,
    parallelism: lanes,
    hashLength: 32,
  });

const isWiped = ({ wasm }: Argon2) => new Uint8Array(wasm.memory.buffer).every((byte) => byte === 0);

/** It writes a little later, as another thread would. */
function helperOf({ wasm }: Argon2): Helper {
  const fill = fillerFor(wasm);
  return (segments) => setImmediate().then(() => segments.forEach(fill));
}

function withHelpers(kib: number, helpers: number, pause = async () => {}): Argon2 {
  const argon2 = new Argon2(kib, helpers > 0, pause);
  argon2.helpers.push(...Array.from({ length: helpers }, () => helperOf(argon2)));
  return argon2;
}

async function tagOf(argon2: Argon2, job: Job, signal = NEVER): Promise<string | undefined> {
  let tag: string | undefined;
  await argon2.stretch(job, signal, (bytes) => (tag = hex(bytes)));
  return tag;
}

test("it gives the tag of RFC 9106, section 5.3, alone and with helpers", async () => {
  const job = {
    password: new Uint8Array(32).fill(1),
    salt: new Uint8Array(16).fill(2),
    secret: new Uint8Array(8).fill(3),
    associated: new Uint8Array(12).fill(4),
    cost: { memory_kib: 32, passes: 3, lanes: 4 },
  };
  for (const helpers of [0, 1, 2, 3]) {
    const tag = await tagOf(withHelpers(32, helpers), job);
    assert.equal(tag, "0d640df58d78766c08c037a34a8b53c9d01ef0452d75b65eb52520e96b01e659");
  }
});

test("it agrees with hash-wasm at uneven costs, in a memory that is used again", async () => {
  for (const helpers of [0, 3]) {
    const argon2 = withHelpers(4000, helpers);
    for (let round = 0; round < 40; round++) {
      const lanes = randomInt(1, 10);
      const memory_kib = round % 4 === 0 ? 8 * lanes : randomInt(8 * lanes, 4000);
      const job = jobAt({ memory_kib, passes: randomInt(1, 4), lanes });
      assert.equal(await tagOf(argon2, job), await expected(job), JSON.stringify(job.cost));
    }
  }
});

test("the whole memory is wiped after a stretch that ends, and after one that is stopped at any point", async () => {
  for (const helpers of [0, 3]) {
    const segments = (SMALL.passes * 4 * SMALL.lanes) / (helpers + 1);
    for (let stopAt = 1; stopAt <= segments + 1; stopAt++) {
      const stop = new AbortController();
      let pauses = 0;
      const argon2 = withHelpers(SMALL.memory_kib, helpers, async () => {
        assert.ok(!isWiped(argon2), "this is not the memory in which it works");
        if (++pauses === stopAt) stop.abort();
      });
      const tag = await tagOf(argon2, jobAt(), stop.signal);
      assert.equal(tag === undefined, stopAt <= segments);
      assert.equal(pauses, Math.min(stopAt, segments), "it went on after it was stopped");
      await setImmediate();
      assert.ok(isWiped(argon2));
    }
  }
});

test("a helper that fails gives no tag, and the others do not write behind the wipe", async () => {
  const argon2 = withHelpers(SMALL.memory_kib, 2);
  argon2.helpers.push(() => Promise.reject(new Error("gone")));
  await assert.rejects(
    argon2.stretch(jobAt(), NEVER, () => assert.fail()),
    /gone/,
  );
  await setImmediate();
  assert.ok(isWiped(argon2));
});

test("a worker leaves older text at once, needs no helper, starts none later, and wipes before it closes", async () => {
  const [running, waiting, latest] = [jobAt(), jobAt(), jobAt({ ...SMALL, memory_kib: 512 })];
  const tag = await expected(latest);
  const replies: Reply[] = [];
  const memories = new Set<WebAssembly.Memory>();
  let started = 0;
  let pauses = 0;
  await new Promise<void>((close) => {
    const obey = serve({
      threads: 8,
      // These helpers never load.
      start() {
        started += 1;
        return { post: (order: Order) => order.kind === "share" && memories.add(order.wasm.memory) };
      },
      reply: (reply) => replies.push(reply),
      async pause() {
        if (++pauses !== 3) return;
        obey({ kind: "cancel", id: 1 });
        obey({ kind: "stretch", id: 2, job: waiting });
        obey({ kind: "cancel", id: 2 });
        obey({ kind: "stretch", id: 3, job: latest });
        obey({ kind: "close" });
      },
      close,
    });
    obey({ kind: "stretch", id: 1, job: running });
  });
  assert.deepEqual(
    replies.map(({ id, stretched }) => [id, hex(stretched!)]),
    [[3, tag]],
  );
  assert.deepEqual([pauses, started, memories.size], [3 + SMALL.passes * 4 * SMALL.lanes, 3, 2]);
  const left = [...memories].map(({ buffer }) => new Uint8Array(buffer));
  for (const bytes of [...left, running.password, waiting.password, latest.password])
    assert.ok(bytes.every((byte) => byte === 0));
});

test("a stretch fails if its worker or a helper dies in silence, and not for being slow", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const job = jobAt({ ...SMALL, passes: 4 });
  const tag = await expected(job);
  for (const dying of ["nobody", "worker", "helper"]) {
    let [seconds, started, terminated] = [0, 0, 0];
    const start: Start = (hear) => {
      const role = ++started === 1 ? "worker" : "helper";
      const reply = (reply: Reply) => (role !== dying || seconds < 5) && queueMicrotask(() => hear(reply));
      // Each segment takes three seconds.
      const pause = () => new Promise((resolve) => setTimeout(resolve, 3000));
      const obey = serve({ threads: 2, start, reply, pause, close() {} });
      return { post: obey, terminate: () => void terminated++ };
    };
    const { prepare, stretch } = stretcher(start);
    let result: string | undefined;
    prepare(t.signal);
    stretch(job, NEVER).then(
      (tag) => (result = hex(tag)),
      ({ why }) => (result = why),
    );
    for (; !result && seconds < (dying === "nobody" ? 1000 : 30); seconds++) {
      t.mock.timers.tick(1000);
      await setImmediate();
    }
    assert.deepEqual([result, terminated], dying === "nobody" ? [tag, 0] : ["no_worker", 1], dying);
    if (dying !== "nobody") prepare(t.signal);
    assert.equal(started, dying === "nobody" ? 2 : 3, "the next call gets a new worker");
  }
});

test("a worker that is loading is given up only by the last call that waits for it", async (t) => {
  let terminated = 0;
  const { prepare, loaded } = stretcher(() => ({ post() {}, terminate: () => void terminated++ }));
  prepare(t.signal);
  const calls = [new AbortController(), new AbortController()];
  const waits = calls.map(({ signal }) => loaded(signal));
  for (const [earlier, call] of calls.entries()) {
    call.abort();
    assert.equal(terminated, earlier);
  }
  await Promise.all(waits);
});

test("a call that has yet to wait for the worker gets another if a cancel has closed it", async (t) => {
  let started = 0;
  const { prepare, loaded } = stretcher((hear) => {
    if (++started > 1) queueMicrotask(() => hear({}));
    return { post() {} };
  });
  prepare(t.signal);
  const other = new AbortController();
  const wait = loaded(other.signal);
  other.abort();
  await wait;
  await loaded(t.signal);
  assert.equal(started, 2);
});

test("a call that ends after the worker has loaded leaves it to the others", async (t) => {
  const orders: Order["kind"][] = [];
  const { prepare, loaded } = stretcher((hear) => {
    queueMicrotask(() => hear({}));
    return { post: ({ kind }) => void orders.push(kind) };
  });
  prepare(t.signal);
  // After a garbage collection, Node may fail to remove a listener that was added with a `signal`.
  const call = new AbortController();
  const add = call.signal.addEventListener.bind(call.signal);
  call.signal.addEventListener = (type: string, listener: EventListener) => add(type, listener);
  await loaded(call.signal);
  call.abort();
  assert.deepEqual(orders, ["ping"]);
});

test("real threads give the right tag after one is stopped, and a stretch alone loads none", async (t) => {
  const platform = platformFor();
  const cost = { memory_kib: 16384, passes: 3, lanes: 4 };
  await assert.rejects(platform.stretch(jobAt(), NEVER), { why: "no_worker" });
  platform.prepare!(t.signal, cost);
  // This one would take minutes.
  const stop = new AbortController();
  const older = platform.stretch(jobAt({ ...cost, passes: 100_000 }), stop.signal);
  setTimeout(() => stop.abort(), 500);
  await assert.rejects(older);
  for (let round = 0; round < 5; round++) {
    const job = jobAt(cost);
    assert.equal(hex(await platform.stretch(job, NEVER)), await expected(job));
  }
});
