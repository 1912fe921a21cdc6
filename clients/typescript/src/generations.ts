// A name never gets more than ten guesses, so whoever starts again does so under the next generation's.

import { BadAccount, type Account } from "./account.js";
import type { CallOptions } from "./options.js";
import type { Failure } from "./outcome.js";
import { join } from "./protocol/primitives.js";

/** Give this name to `account`, and store it with the key. */
export type Confirmed = { result: "confirmed"; name: string };

const MAX_GENERATION = 99;
const SEPARATOR = "\x1f";
const STATUSES_AT_ONCE = 16;
export const PREMATURE =
  "the account service names a later generation, but an earlier one is neither locked nor deleted; type no password";

export const nameOf = (name: string, generation: number) =>
  generation ? name + SEPARATOR + String(generation) : name;

function flawOf(name: string, generation: number, earlier: readonly string[]): string | undefined {
  // Otherwise one person's name could be a generation of another's.
  if (!name.isWellFormed() || name === "" || join(name).length > 252 || name.includes(SEPARATOR)) {
    return "a name with generations must be 1 to 252 bytes long, and hold no U+001F";
  }
  if (!Number.isInteger(generation) || generation < 0 || generation > MAX_GENERATION) {
    return `a generation must be a whole number from 0 to ${MAX_GENERATION}`;
  }
  if (earlier.length !== generation)
    return "give the credentials of each earlier generation, the first one first";
  return undefined;
}

export async function nameInGeneration(
  account: (name: string, credentials: string) => Account,
  [name, generation, earlier]: [string, number, readonly string[]],
  options: CallOptions,
): Promise<Confirmed | Failure> {
  const reason = flawOf(name, generation, earlier);
  if (reason) return { result: "invalid", reason };
  let accounts: Account[];
  try {
    accounts = Array.from({ length: generation }, (_, number) =>
      account(nameOf(name, number), String(earlier[number])),
    );
  } catch (error) {
    if (error instanceof BadAccount) return error.outcome;
    throw error;
  }
  while (accounts.length > 0) {
    const some = accounts.splice(0, STATUSES_AT_ONCE);
    for (const status of await Promise.all(some.map((one) => one.status(options)))) {
      // A name with no record can still be enrolled.
      if (status.result === "active" || status.result === "no_account")
        return { result: "denied", reason: PREMATURE };
      if (status.result !== "locked") return status;
    }
  }
  return { result: "confirmed", name: nameOf(name, generation) };
}
