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

/** Gives the sealed answer, or a hint. Throws unless the bytes are a reply to this call. */
export function unpackReply(id: Uint8Array, bytes: Uint8Array): Uint8Array | Hint {
  const reader = new Reader(bytes);
  if (reader.byte() !== VERSION || !equalBytes(reader.bytes(8), id)) throw new Error("no reply to this call");
  const reply = reader.oneOf(["answer", "hint"]) === "answer" ? reader.bytes(432) : reader.oneOf(HINTS);
  if (reader.rest.length > 0) throw new RangeError("the reply is too long");
  return reply;
}
