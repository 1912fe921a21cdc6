import { availableParallelism } from "node:os";
import { setImmediate } from "node:timers/promises";
import { parentPort } from "node:worker_threads";
import { startThread } from "./node-thread.js";
import { serve } from "./worker.js";

const obey = serve({
  threads: availableParallelism(),
  start: startThread,
  reply: (reply, transfer) => parentPort!.postMessage(reply, transfer),
  pause: setImmediate,
  close: () => process.exit(),
});

parentPort!.on("message", obey);
