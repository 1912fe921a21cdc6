import { parentPort, workerData } from "node:worker_threads";
import { runArgon2 } from "./argon2.js";

parentPort?.postMessage(await runArgon2(workerData));
