// What lets a device check the password by itself: Argon2id under a random salt, which shares nothing with the record.

import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { Call, toFailure } from "../call.js";
import { withDefaults, type CallOptions } from "../options.js";
import type { Stretching } from "../protocol/fleet.js";
import { join } from "../protocol/primitives.js";
import { canNormalise, normalised, type Spelling } from "../protocol/spelling.js";
import type { Door } from "./door.js";
import { Halt, instead } from "./results.js";

/** `folded` is the record's spelling, or the check could approve a text that the vault would count wrong. */
export type Check = { salt: string; cost: Stretching; folded: boolean; hash: string };

/** Gives nothing if no check can be made, since the key must be stored all the same. */
export async function checkOf(
  door: Door,
  password: string,
  spelling: Spelling,
  options?: CallOptions,
): Promise<Check | null> {
  if (!door.options.passwordCheck) return null;
  const terms = {
    salt: bytesToHex(randomBytes(32)),
    cost: door.edition().fleet.stretching,
    folded: spelling === "folded",
  };
  return hashOf(door, terms, password, options).then((hash) => ({ ...terms, hash }), instead(null));
}

export const approves = async (
  door: Door,
  check: Check,
  password: string,
  options?: CallOptions,
): Promise<boolean> =>
  password.isWellFormed() &&
  canNormalise(password) &&
  (await hashOf(door, check, password, options)) === check.hash;

async function hashOf(
  door: Door,
  { salt, cost, folded }: Omit<Check, "hash">,
  typed: string,
  options?: CallOptions,
): Promise<string> {
  const { platform } = door.edition();
  const call = new Call(platform, withDefaults(door.options), options?.signal);
  const job = { password: join(normalised(typed, folded ? "folded" : "nfkc")), salt: hexToBytes(salt), cost };
  try {
    platform.prepare?.(call.signal);
    await call.waitFor("no_worker", async (signal) => platform.loaded?.(signal));
    return bytesToHex(await call.outsideDeadline((signal) => platform.stretch(job, signal)));
  } catch (error) {
    throw new Halt(toFailure(error));
  } finally {
    job.password.fill(0);
    call.end("cancelled");
  }
}
