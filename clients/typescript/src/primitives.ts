// The notation of docs/protocol.md.

import { gcmsiv } from "@noble/ciphers/aes.js";
import { ristretto255 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { hkdf } from "@noble/hashes/hkdf.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

export type Point = InstanceType<typeof ristretto255.Point>;
export const Point: typeof ristretto255.Point = ristretto255.Point;
export const G: Point = Point.BASE;

export const wide = (bytes: Uint8Array): bigint => Point.Fn.create(bytesToNumberLE(bytes));
export const scalarBytes = (scalar: bigint): Uint8Array => Point.Fn.toBytes(scalar);

export const kdf = (key: Uint8Array, info: string, length: number): Uint8Array =>
  hkdf(sha256, key, undefined, utf8ToBytes(info), length);

const cipher = (key: Uint8Array) => gcmsiv(key, new Uint8Array(12));
export const seal = (key: Uint8Array, message: Uint8Array): Uint8Array => cipher(key).encrypt(message);

/** Throws unless `sealed` was sealed under `key`. */
export const open = (key: Uint8Array, sealed: Uint8Array): Uint8Array => cipher(key).decrypt(sealed);
