// The notation of docs/protocol.md.

import { gcmsiv } from "@noble/ciphers/aes.js";
import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export type Point = InstanceType<typeof ristretto255.Point>;
export const Point: typeof ristretto255.Point = ristretto255.Point;
/** A copy, since the library would hold the thread for 30 ms to build a table for its own, and a try uses it once. */
export const G: Point = Point.fromBytes(Point.BASE.toBytes());

export const wide = (bytes: Uint8Array): bigint => Point.Fn.create(bytesToNumberLE(bytes));
export const scalarBytes = (scalar: bigint): Uint8Array => Point.Fn.toBytes(scalar);

/** The `‖` of the specification. Text becomes UTF-8, and a number one byte. */
export function join(...parts: (Uint8Array | string | number)[]): Uint8Array {
  const bytes = (part: Uint8Array | string | number) =>
    typeof part === "string" ? utf8ToBytes(part) : typeof part === "number" ? Uint8Array.of(part) : part;
  return concatBytes(...parts.map(bytes));
}

export const kdf = (
  key: Uint8Array,
  info: Uint8Array | string,
  length: number,
  salt?: Uint8Array,
): Uint8Array => hkdf(sha256, key, salt, join(info), length);

const cipher = (key: Uint8Array, associated?: Uint8Array) => gcmsiv(key, new Uint8Array(12), associated);

export const seal = (key: Uint8Array, message: Uint8Array, associated?: Uint8Array): Uint8Array =>
  cipher(key, associated).encrypt(message);

/** Throws unless `sealed` was sealed under `key`. */
export const unseal = (key: Uint8Array, sealed: Uint8Array, associated?: Uint8Array): Uint8Array =>
  cipher(key, associated).decrypt(sealed);
