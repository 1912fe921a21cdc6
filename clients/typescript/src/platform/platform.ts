// All that the client needs of the world. Browsers and Node differ only here, and tests bring their own.

import type { SealedCall } from "../protocol/envelope.js";
import type { Fleet, Stretching } from "../protocol/fleet.js";
import type { Open } from "../protocol/messages.js";
import type { Job } from "../protocol/password.js";
import type { AnchorStore, Items, Store } from "../store.js";

export type Fetch = (url: string, request: RequestInit) => Promise<Response>;

export type Platform = {
  fetch: Fetch;
  /** Whether `fetch` speaks HTTP/2. If not, a call that found a probe under way would wait for a new connection. */
  multiplexes?: boolean;
  /** Loads whatever `stretch` needs, and keeps it until the signal. With a cost, it also readies the memory. */
  prepare?(until: AbortSignal, cost?: Stretching): void;
  /** Settles once what `prepare` began to load has come, or has failed. The signal gives up that load. */
  loaded?(signal: AbortSignal): Promise<void>;
  /** Runs Argon2id on another thread. Any key may start it, so it must fetch nothing, and must stop soon when told. */
  stretch(job: Job, signal: AbortSignal): Promise<Uint8Array>;
  /** Seals on another thread. It never waits for a stretch, or its packet would follow the keys. */
  sealOpen?(fleet: Pick<Fleet, "id" | "key">, open: Open): Promise<SealedCall>;
  /** A browser has no folders. */
  folder?(path: string): Store;
  /** For an account that has been given no place for receipts. */
  anchors?: () => AnchorStore | undefined;
  /** The storage's items, kept so that they outlast a crash, unless the platform has no such way for that storage. */
  durable?(storage: Storage): Items | undefined;
  /** Calls back once the app has had time to show the result that it is being given, and has not failed. */
  whenShown(then: () => void): void;
  /** A storage with a quota of its own, which outlasts a reload. It may throw. */
  spareStorage?: () => Storage | undefined;
  /** In milliseconds. */
  now(): number;
  /** Gives a function that cancels the timer. */
  after(ms: number, then: () => void): () => void;
};

/** Where nothing tells when a result is on the screen. */
export const SHOWN_WITHIN_MS = 1000;

const LONGEST_TIMER_MS = 2 ** 31 - 1;

export const clock: Pick<Platform, "now" | "after"> = {
  now: () => performance.now(),
  after(ms, then) {
    const timer = setTimeout(then, Math.min(ms, LONGEST_TIMER_MS));
    return () => clearTimeout(timer);
  },
};

/**
 * Listens for one signal until another. The option `signal` of `addEventListener` would not do: after a garbage
 * collection, Node may leave such a listener in place.
 */
export function onAbort(signal: AbortSignal | undefined, listener: () => void, until: AbortSignal): void {
  if (!signal || until.aborted) return;
  // A target takes one function only once, and several callers may bring the same.
  const own = () => listener();
  signal.addEventListener("abort", own);
  until.addEventListener("abort", () => signal.removeEventListener("abort", own));
}
