// The app's end of worker.ts. A page or a process has one, so it has one working memory.

import { Stop } from "../outcome.js";
import { clock, onAbort, type Platform } from "./platform.js";
import type { Reply, Start, Thread } from "./worker.js";

/** A worker that the system kills reports no error. Pings are counted, and not time, since a page may be frozen. */
const PING_EVERY_MS = 1000;
const MOST_UNANSWERED = 10;

export function stretcher(start: Start): Required<Pick<Platform, "prepare" | "loaded" | "stretch">> {
  const waiting = new Map<number, (stretched?: Uint8Array) => void>();
  let worker: Thread | undefined;
  /** It lasts until the worker's first reply. */
  let loading: AbortController | undefined;
  let awaitingLoad = 0;
  let users = 0;
  /** The worker did not fail: the calls that waited for it left, and others may still need one. */
  let wasGivenUp = false;
  let lastId = 0;
  let replies = 0;

  function hear({ id, stretched }: Reply): void {
    replies += 1;
    const settle = waiting.get(id!);
    if (settle) settle(stretched);
    else stretched?.fill(0); // It crossed the order to cancel.
  }

  function load(): Thread | undefined {
    try {
      const own = new AbortController();
      const started = start(
        (reply) => {
          own.abort();
          hear(reply);
        },
        () => worker === started && close(),
      );
      started.post({ kind: "ping" });
      loading = own;
      awaitingLoad = 0;
      return started;
    } catch {
      return undefined; // The page's policy forbids it.
    }
  }

  /** The next `prepare` loads another. */
  function close(): void {
    for (const settle of waiting.values()) settle();
    worker?.post({ kind: "close" });
    // One that has loaded is left to finish its wipe.
    if (!loading?.signal.aborted) worker?.terminate?.();
    loading?.abort();
    [worker, wasGivenUp] = [undefined, false];
  }

  function stopAwaitingLoad(): void {
    if (--awaitingLoad > 0) return;
    close();
    wasGivenUp = users > 0;
  }

  /** Gives up a worker that has loaded and falls silent, until the function that this returns is called. */
  function watch(): () => void {
    let [heard, unanswered] = [replies, 0];
    function ping() {
      const isSilent = heard === replies && loading?.signal.aborted;
      [heard, unanswered] = [replies, isSilent ? unanswered + 1 : 0];
      if (unanswered === MOST_UNANSWERED) {
        worker?.terminate?.();
        return close();
      }
      worker?.post({ kind: "ping" });
      cancel = clock.after(PING_EVERY_MS, ping);
    }
    let cancel = clock.after(PING_EVERY_MS, ping);
    return () => cancel();
  }

  return {
    prepare(until, cost) {
      if (until.aborted) return;
      users += 1;
      until.addEventListener("abort", () => --users === 0 && close());
      worker ??= load();
      if (cost) worker?.post({ kind: "prepare", cost });
    },

    async loaded(signal) {
      if (wasGivenUp) worker ??= load();
      const until = loading?.signal;
      if (!until || until.aborted) return;
      // A request that has stalled may never end, and the next call deserves a new one.
      awaitingLoad += 1;
      onAbort(signal, stopAwaitingLoad, until);
      await new Promise((resolve) => until.addEventListener("abort", resolve));
    },

    stretch(job, signal) {
      const id = ++lastId;
      return new Promise((resolve, reject) => {
        signal.throwIfAborted();
        if (!worker) throw new Stop("no_worker");
        const stopWatching = watch();
        function settle(stretched?: Uint8Array) {
          stopWatching();
          waiting.delete(id);
          signal.removeEventListener("abort", cancel);
          worker?.setAwaited?.(waiting.size > 0);
          if (stretched) return resolve(stretched);
          worker?.post({ kind: "cancel", id });
          reject(signal.reason ?? new Stop("no_worker"));
        }
        const cancel = () => settle();
        signal.addEventListener("abort", cancel);
        waiting.set(id, settle);
        // Bytes that are transferred leave no copy on the way.
        const password = job.password.slice();
        worker.post({ kind: "stretch", id, job: { ...job, password } }, [password.buffer]);
        worker.setAwaited?.(true);
      });
    },
  };
}
