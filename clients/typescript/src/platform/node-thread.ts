import { Worker } from "node:worker_threads";
import type { Start } from "./worker.js";

export const startThread: Start = (hear, fail) => {
  const worker = new Worker(new URL("./node-worker.js", import.meta.url), { execArgv: [] });
  worker.on("message", hear).on("error", fail).on("exit", fail).unref();
  return {
    post: (order, transfer) => worker.postMessage(order, transfer),
    terminate: () => void worker.terminate(),
    setAwaited: (isAwaited) => (isAwaited ? worker.ref() : worker.unref()),
  };
};
