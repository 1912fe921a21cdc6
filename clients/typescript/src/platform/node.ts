import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { Agent } from "undici";
import { clock, type Platform } from "./platform.js";

/** A person may take this long over their password, and a gateway keeps a connection a little longer. */
const KEEP_ALIVE_MS = 80_000;

export function platformFor(gatewayRoots?: string): Platform {
  const dispatcher = new Agent({ connect: { ca: gatewayRoots }, keepAliveTimeout: KEEP_ALIVE_MS });
  return {
    ...clock,
    fetch: (url, request) => fetch(url, { ...request, dispatcher } as RequestInit),
    // A thread for each password: ending it is the only way to give back WebAssembly's memory.
    async stretch(job, signal) {
      const worker = new Worker(new URL("./node-worker.js", import.meta.url), {
        workerData: job,
        execArgv: [],
      });
      const [stretched] = await once(worker, "message", { signal }).finally(() => void worker.terminate());
      return stretched;
    },
  };
}
