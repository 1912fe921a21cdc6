import { argon2id } from "hash-wasm";
import type { Job } from "../protocol/password.js";

/** Blocks its thread for a large fraction of a second at the standard cost. */
export const runArgon2 = ({ password, salt, cost }: Job): Promise<Uint8Array> =>
  argon2id({
    password,
    salt,
    memorySize: cost.memory_kib,
    iterations: cost.passes,
    parallelism: cost.lanes,
    hashLength: 32,
    outputType: "binary",
  });
