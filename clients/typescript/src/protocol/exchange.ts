// Section 7 of docs/protocol.md: the client's half of the exchange.

import { ristretto255_hasher } from "@noble/curves/ed25519.js";
import { equalBytes, numberToBytesLE } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256, sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Owner } from "./fleet.js";
import type { Secrets } from "./password.js";
import { G, Point, kdf, scalarBytes, unseal, wide } from "./primitives.js";

const element = (seed: string) => ristretto255_hasher.deriveToCurve!(sha512(utf8ToBytes(seed)));
export const M: Point = element("M SPAKE2 ristretto255");
export const N: Point = element("N SPAKE2 ristretto255");

/** The answer to one box's share. */
export type Proved = {
  proof: Uint8Array;
  /** The backup key. Throws unless the box holds the record and the parcel is intact. */
  openParcel: (boxProof: Uint8Array, parcel: Uint8Array) => Uint8Array;
};

/** One try. Every call for it sends the same `share`, which is how the fleet counts it once. */
export class Exchange {
  readonly share: Uint8Array;
  readonly #x: bigint;
  readonly #secrets: Secrets;
  readonly #owner: Owner;

  constructor(secrets: Secrets, owner: Owner, entropy: Uint8Array = randomBytes(64)) {
    this.#secrets = secrets;
    this.#owner = owner;
    this.#x = wide(entropy);
    this.share = G.multiply(this.#x).add(M.multiply(secrets.w0)).toBytes();
  }

  /** With `stored` this gives `x`, so it must only ever be sealed. */
  offsetFrom(stored: Uint8Array): Uint8Array {
    return scalarBytes(Point.Fn.sub(this.#x, wide(stored)));
  }

  /** Throws if the box's share does not decode or is the identity. */
  prove(boxShare: Uint8Array): Proved {
    const main = sha256(this.#transcript(boxShare));
    const confirmation = kdf(main, "ConfirmationKeys", 64);
    const expected = hmac(sha256, confirmation.subarray(32), this.share);
    return {
      proof: hmac(sha256, confirmation.subarray(0, 32), boxShare),
      openParcel: (boxProof, parcel) => {
        if (!equalBytes(boxProof, expected)) throw new Error("the box's proof is false");
        return this.#secrets.unwrap(unseal(kdf(main, "SharedKey", 32), parcel));
      },
    };
  }

  #transcript(boxShare: Uint8Array): Uint8Array {
    const { w0, w1 } = this.#secrets;
    const masked = Point.fromBytes(boxShare);
    if (masked.is0()) throw new Error("the box's share is the identity");
    const unmasked = masked.subtract(N.multiply(w0));
    const fields = [
      utf8ToBytes("hushvault v1 exchange"),
      utf8ToBytes(this.#owner.account),
      this.#owner.fleet,
      M.toBytes(),
      N.toBytes(),
      this.share,
      boxShare,
      unmasked.multiply(this.#x).toBytes(),
      unmasked.multiply(w1).toBytes(),
      scalarBytes(w0),
    ];
    return concatBytes(...fields.flatMap((field) => [numberToBytesLE(field.length, 8), field]));
  }
}
