// Section 6 of docs/protocol.md: between phone and gateway. This client has only HTTP, so a call is one packet.

import { equalBytes } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import type { Credentials } from "./credentials.js";
import { Reader } from "./encoding.js";
import { join } from "./primitives.js";

export const PATH = "/v2/call";
export const MAX_REPLY = 442;

const VERSION = 2;
const ANY_BOX = 255;
/** In place of a seat: any box, for a call that has been told to wait. */
export const RETURNED = 254;
const WAIT_STEP_MS = 20;
const HINTS = [
  "working",
  "no_majority",
  "overload",
  "gave_up",
  "unreadable",
  "bad_pass",
  "no_box",
  "expired_pass",
] as const;

/** Said in the clear, so anyone on the path can forge it. It may steer a retry and explain a failure, and no more. */
export type Hint = (typeof HINTS)[number];

/** An id whose `overload` says for how long. */
export const takingWaits = (id: Uint8Array): Uint8Array => join("wt", id.subarray(2));

/** With an empty `call` this is a probe, which the gateway answers itself. */
export function pack(
  { pass, passKey }: Credentials,
  id: Uint8Array,
  call: Uint8Array,
  box = ANY_BOX,
): Uint8Array {
  const [index, count] = [0, 1];
  const signed = join(VERSION, pass, id, box, index, count, call);
  return join(signed, hmac(sha256, passKey, signed).subarray(0, 16));
}

/** Gives the sealed answer, a hint, or the milliseconds of an `overload` that has them. Throws unless the bytes are a reply to this call. */
export function unpackReply(id: Uint8Array, bytes: Uint8Array): Uint8Array | Hint | number {
  const reader = new Reader(bytes);
  if (reader.byte() !== VERSION || !equalBytes(reader.bytes(8), id)) throw new Error("no reply to this call");
  const reply = reader.oneOf(["answer", "hint"]) === "answer" ? reader.bytes(432) : reader.oneOf(HINTS);
  if (reply === "overload" && reader.rest.length === 1) return reader.byte() * WAIT_STEP_MS;
  if (reader.rest.length > 0) throw new RangeError("the reply is too long");
  return reply;
}
