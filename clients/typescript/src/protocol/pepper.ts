// Section 3 of docs/protocol.md: the account service's part in stretching a password.

import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { shows } from "./envelope.js";
import type { Owner } from "./fleet.js";
import type { Ticket } from "./messages.js";
import { join } from "./primitives.js";
import { SPELLINGS, type Spelling } from "./spelling.js";

const NO_PEPPER = join("v5 has no pepper");

/** Each spelling has its own check, so that a library that does not know a record's spelling sends no proof. */
export const checkFor = (spelling: Spelling, pepper?: Pepper): Uint8Array | undefined =>
  spelling === "folded" ? (pepper?.check ?? NO_PEPPER) : pepper?.nfkcCheck;

/** The spelling of the ticket's record, unless that was made with another pepper. */
export const spellingShown = (ticket: Ticket, pepper?: Pepper): Spelling | undefined =>
  SPELLINGS.find((spelling) => shows(ticket, checkFor(spelling, pepper)));

/** A lasting secret that no box may see. The field is private so that it never prints, and is never sent. */
export class Pepper {
  readonly #bytes: Uint8Array;
  /** What a new record keeps, so that a phone with another pepper spends no guess. */
  readonly check: Uint8Array;
  readonly nfkcCheck: Uint8Array;

  constructor(bytes: Uint8Array, { fleet, account }: Owner) {
    this.#bytes = bytes;
    const check = (label: string) => hmac(sha256, bytes, join(label, fleet, account)).slice(0, 16);
    [this.check, this.nfkcCheck] = [check("hushvault v5 check"), check("hushvault v4 check")];
  }

  /** What a token says if this is the owner's pepper, from the secret with that fingerprint. Both are in hex. */
  tag(secret: string, { fleet, account }: Owner): string {
    const message = join("hushvault v6 tag", hexToBytes(secret), fleet, account);
    return bytesToHex(hmac(sha256, this.#bytes, message).subarray(0, 8));
  }

  salt({ fleet, account }: Owner): Uint8Array {
    return hmac(sha256, this.#bytes, join("hushvault v3 salt", fleet, account));
  }

  /** Argon2id does not promise to keep its salt secret, so the pepper's protection rests on this step. */
  mix(stretched: Uint8Array): Uint8Array {
    return hmac(sha256, this.#bytes, join("hushvault v3 stretched", stretched));
  }
}
