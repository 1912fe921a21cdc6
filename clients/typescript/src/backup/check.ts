// What lets a device check the password by itself: Argon2id under a random salt, which shares nothing with the record.

import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { toFailure, type Call } from "../call.js";
import type { Platform } from "../platform/platform.js";
import type { Stretching } from "../protocol/fleet.js";
import { join } from "../protocol/primitives.js";
import { canNormalise, normalised, type Spelling } from "../protocol/spelling.js";
import { Halt } from "./results.js";

/** `folded` is the record's spelling, or the check could approve a text that the vault would count wrong. */
export type Check = { salt: string; cost: Stretching; folded: boolean; hash: string };

export class Checker {
  constructor(
    private readonly platform: Platform,
    private readonly call: Call,
  ) {}

  async checkOf(password: string, spelling: Spelling, cost: Stretching): Promise<Check> {
    const terms = { salt: bytesToHex(randomBytes(32)), cost, folded: spelling === "folded" };
    return { ...terms, hash: await this.#hash(password, terms) };
  }

  async approves(check: Check, password: string): Promise<boolean> {
    return (
      password.isWellFormed() && canNormalise(password) && (await this.#hash(password, check)) === check.hash
    );
  }

  async #hash(typed: string, { salt, cost, folded }: Omit<Check, "hash">): Promise<string> {
    const { platform, call } = this;
    const password = join(normalised(typed, folded ? "folded" : "nfkc"));
    try {
      platform.prepare?.(call.signal);
      await call.waitFor("no_worker", async (signal) => platform.loaded?.(signal));
      const job = { password, salt: hexToBytes(salt), cost };
      return bytesToHex(await call.outsideDeadline((signal) => platform.stretch(job, signal)));
    } catch (error) {
      throw new Halt(toFailure(error));
    } finally {
      password.fill(0);
    }
  }
}
