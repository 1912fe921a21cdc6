// Section 3 of docs/protocol.md: from the typed password to its secrets.

import { argon2idAsync } from "@noble/hashes/argon2.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { dictionary } from "@zxcvbn-ts/language-common";
import type { Owner, Stretching } from "./fleet.js";
import { G, kdf, open, scalarBytes, seal, wide } from "./primitives.js";

const COMMON = new Set(dictionary["passwords-common"]);

/** Whether a password is among an attacker's first guesses. An app can ask while the person types. */
export function isCommon(password: string): boolean {
  const folded = password.normalize("NFKC").toLowerCase();
  return COMMON.has(folded) || new Set(folded).size === 1;
}

/** Why no record can have this password, so that trying it would waste a guess. */
export function flawIn(password: string): string | undefined {
  if (password === "") return "the password is empty; type one";
  // UTF-8 has no form for half a surrogate pair, and encoding would silently replace it.
  if (!password.isWellFormed()) return "the password is not valid Unicode; type it again";
  return undefined;
}

export function flawInNew(password: string): string | undefined {
  return flawIn(password) ?? (isCommon(password) ? "the password is too common; choose another" : undefined);
}

/** What a box stores for a password, as it is sent. */
export type NewRecord = { verifier: string; wrapped_key: string };

/** What a password stretches to. The fields are private so that they never print. */
export class Secrets {
  readonly #stretched: Uint8Array;

  private constructor(stretched: Uint8Array) {
    this.#stretched = stretched;
  }

  static async stretch(password: string, owner: Owner, cost: Stretching): Promise<Secrets> {
    const normalised = utf8ToBytes(password.normalize("NFKC"));
    const salt = sha256(
      concatBytes(utf8ToBytes("hushvault v1 salt"), owner.fleet, utf8ToBytes(owner.account)),
    );
    const options = { m: cost.memory_kib, t: cost.passes, p: cost.lanes, version: 0x13, dkLen: 32 };
    return new Secrets(await argon2idAsync(normalised, salt, options).finally(() => normalised.fill(0)));
  }

  get w0(): bigint {
    return wide(kdf(this.#stretched, "hushvault v1 w0", 64));
  }

  get w1(): bigint {
    return wide(kdf(this.#stretched, "hushvault v1 w1", 64));
  }

  get #wrapKey(): Uint8Array {
    return kdf(this.#stretched, "hushvault v1 wrap", 32);
  }

  record(key: Uint8Array): NewRecord {
    return {
      verifier: bytesToHex(concatBytes(scalarBytes(this.w0), G.multiply(this.w1).toBytes())),
      wrapped_key: bytesToHex(seal(this.#wrapKey, key)),
    };
  }

  unwrap(wrappedKey: Uint8Array): Uint8Array {
    return open(this.#wrapKey, wrappedKey);
  }
}
