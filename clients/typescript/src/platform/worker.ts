// What a worker does, in a browser and in Node. The first one stretches, and starts the others to help it.

import type { Stretching } from "../protocol/fleet.js";
import type { Job } from "../protocol/password.js";
import { Argon2, MOST_THREADS, fillerFor, type Segment, type Wasm } from "./argon2.js";

export type Order =
  | { kind: "prepare"; cost: Stretching }
  | { kind: "stretch"; id: number; job: Job }
  | { kind: "cancel"; id: number }
  | { kind: "close" }
  | { kind: "ping" }
  // These go from the first worker to its helpers.
  | { kind: "share"; wasm: Wasm }
  | { kind: "fill"; segments: Segment[] };

/** It has no `stretched` if the stretch failed, as when there is no memory for it. A helper's reply is empty, as is one to a ping. */
export type Reply = { id?: number; stretched?: Uint8Array };

export type Thread = {
  post(order: Order, transfer?: ArrayBuffer[]): void;
  /** Ends it even if its script is still on its way, or it is stuck. */
  terminate?(): void;
  /** Whether Node should stay alive for it. */
  setAwaited?(isAwaited: boolean): void;
};
export type Start = (hear: (reply: Reply) => void, fail: () => void) => Thread;

export type Surroundings = {
  /** How many can share memory and run at once. */
  threads: number;
  start: Start;
  reply: (reply: Reply, transfer?: ArrayBuffer[]) => void;
  /** Resolves after the messages that have come meanwhile. */
  pause: () => Promise<unknown>;
  /** Ends this worker and its helpers. */
  close: () => void;
};

/** Gives the function that takes each order. */
export function serve({ threads, start, reply, pause, close }: Surroundings): (order: Order) => void {
  const stops = new Map<number, AbortController>();
  const warmUp = new AbortController();
  let queue: Promise<unknown> = Promise.resolve();
  let helpers: Ask[] | undefined;
  let argon2: Argon2 | undefined;
  let fill: (segment: Segment) => void;
  let isPinged = false;

  /** A worker that has a stretch to do answers a ping only by getting on, which it cannot if a helper has died. */
  function gotOn(): Promise<unknown> {
    if (isPinged) reply({});
    isPinged = false;
    return pause();
  }

  function memoryFor({ memory_kib, lanes }: Stretching): Argon2 {
    // Only the first order starts helpers. It never comes from a key, and the network sees their script fetched.
    helpers ??= Array.from({ length: Math.min(threads, lanes, MOST_THREADS) - 1 }, () => startHelper(start));
    if (argon2 && argon2.kib >= memory_kib) return argon2;
    const made = (argon2 = new Argon2(memory_kib, helpers.length > 0, gotOn));
    for (const ask of helpers) {
      // Nothing waits for a helper, which may be slow to load or never come.
      const join = () => made.helpers.push((segments) => ask({ kind: "fill", segments }));
      ask({ kind: "share", wasm: made.wasm }).then(join, () => {});
    }
    return made;
  }

  /** One pass over nothing makes the system hand over the memory, and the engine optimise the code. */
  async function prepare(cost: Stretching): Promise<void> {
    if (argon2) return;
    const nothing = { password: new Uint8Array(), salt: new Uint8Array(), cost: { ...cost, passes: 1 } };
    await memoryFor(cost).stretch(nothing, warmUp.signal, () => {});
  }

  async function stretch(id: number, job: Job, signal: AbortSignal): Promise<void> {
    const deliver = (stretched: Uint8Array) => reply({ id, stretched }, [stretched.buffer as ArrayBuffer]);
    try {
      if (!signal.aborted) await memoryFor(job.cost).stretch(job, signal, deliver);
    } catch {
      reply({ id });
    } finally {
      job.password.fill(0);
      stops.delete(id);
    }
  }

  return (order) => {
    switch (order.kind) {
      case "prepare":
        // If it fails, so will the tap's stretch, which can say so.
        queue = queue.then(() => prepare(order.cost)).catch(() => {});
        break;
      case "stretch": {
        const stop = new AbortController();
        stops.set(order.id, stop);
        warmUp.abort();
        queue = queue.then(() => stretch(order.id, order.job, stop.signal));
        break;
      }
      case "cancel":
        stops.get(order.id)?.abort();
        break;
      case "close":
        // It waits its turn, so that the last wipe is finished.
        warmUp.abort();
        queue = queue.then(close);
        break;
      case "ping":
        if (stops.size > 0) isPinged = true;
        else reply({});
        break;
      case "share":
        fill = fillerFor(order.wasm);
        reply({});
        break;
      case "fill":
        order.segments.forEach(fill);
        reply({});
    }
  };
}

type Ask = (order: Order) => Promise<unknown>;

/** A helper answers its orders in turn. */
function startHelper(start: Start): Ask {
  const waiting: { resolve: (reply: Reply) => void; reject: () => void }[] = [];
  let thread: Thread | undefined;
  function fail() {
    thread = undefined;
    for (const { reject } of waiting.splice(0)) reject();
  }
  try {
    thread = start((reply) => waiting.shift()?.resolve(reply), fail);
  } catch {
    // A page's policy may forbid workers in a worker.
  }
  return (order) =>
    new Promise((resolve, reject) => {
      if (!thread) return reject();
      thread.post(order);
      waiting.push({ resolve, reject });
    });
}
