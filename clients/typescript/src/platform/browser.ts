import { sealOpen, type SealedCall } from "../protocol/envelope.js";
import { storeIn } from "../store.js";
import { durable } from "./browser-items.js";
import { SHOWN_WITHIN_MS, clock, type Platform } from "./platform.js";
import { stretcher } from "./stretcher.js";
import type { Reply } from "./worker.js";

export { inTurn, openStore } from "./browser-store.js";

const startWorker = () => new Worker(new URL("./browser-worker.js", import.meta.url), { type: "module" });

const stretching = stretcher((hear, fail) => {
  const worker = startWorker();
  worker.onmessage = ({ data }: MessageEvent<Reply>) => hear(data);
  worker.onerror = fail;
  return {
    post: (order, transfer) => worker.postMessage(order, { transfer }),
    terminate: () => worker.terminate(),
  };
});

/** A script that has stalled reports no error. */
const SEAL_WITHIN_MS = 1000;

let sealer: Worker | undefined;

/**
 * The first X-Wing takes 40 ms or more in one piece, and comes just when the person starts to type.
 * If the worker does not load in time, the page seals for itself, so a call with no password needs none.
 */
const sealInWorker: typeof sealOpen = ({ id, key }, open) => {
  const done = new AbortController();
  return new Promise<SealedCall>((resolve, reject) => {
    const { port1, port2 } = new MessageChannel();
    port1.onmessage = ({ data }: MessageEvent<SealedCall>) => resolve(data);
    const timer = setTimeout(reject, SEAL_WITHIN_MS);
    done.signal.onabort = () => {
      clearTimeout(timer);
      port1.close();
    };
    if (!sealer) {
      sealer = startWorker();
      sealer.onerror = () => {
        sealer?.terminate();
        sealer = undefined;
      };
    }
    sealer.addEventListener("error", reject, { signal: done.signal });
    sealer.postMessage([{ id, key }, open], [port2]);
  })
    .catch(() => sealOpen({ id, key }, open))
    .finally(() => done.abort());
};

/** The second frame begins once the first is painted. A hidden tab has no frames, and nobody has seen its result. */
function whenShown(then: () => void): void {
  if ("document" in globalThis) requestAnimationFrame(() => requestAnimationFrame(then));
  else setTimeout(then, SHOWN_WITHIN_MS);
}

/** A page may be denied `localStorage`, and then to name it throws. */
const anchors = () =>
  storeIn({
    keys: () => [],
    getItem: (key) => localStorage.getItem(key),
    setItem: (key, value) => localStorage.setItem(key, value),
    removeItem: (key) => localStorage.removeItem(key),
  }).anchors;

export function platformFor(_gatewayRoots?: string): Platform {
  return {
    ...clock,
    multiplexes: true,
    durable,
    anchors,
    whenShown,
    spareStorage: () => sessionStorage,
    ...stretching,
    sealOpen: sealInWorker,
    fetch: (url, request) => fetch(url, request),
  };
}
