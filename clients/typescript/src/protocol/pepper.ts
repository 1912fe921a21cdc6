// Section 3 of docs/protocol.md: the account service's part in stretching a password.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Owner } from "./fleet.js";
import { join } from "./primitives.js";

/** A lasting secret that no box may see. The field is private so that it never prints, and is never sent. */
export class Pepper {
  readonly #bytes: Uint8Array;
  /** What a record keeps, so that a phone with another pepper spends no guess. */
  readonly check: Uint8Array;

  constructor(bytes: Uint8Array, { fleet, account }: Owner) {
    this.#bytes = bytes;
    this.check = hmac(sha256, bytes, join("hushvault v4 check", fleet, account)).slice(0, 16);
  }

  salt({ fleet, account }: Owner): Uint8Array {
    return hmac(sha256, this.#bytes, join("hushvault v3 salt", fleet, account));
  }

  /** Argon2id does not promise to keep its salt secret, so the pepper's protection rests on this step. */
  mix(stretched: Uint8Array): Uint8Array {
    return hmac(sha256, this.#bytes, join("hushvault v3 stretched", stretched));
  }
}
