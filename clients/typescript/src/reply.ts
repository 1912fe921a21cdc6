// The results table in section 4 of docs/protocol.md.

import { hexToBytes } from "@noble/hashes/utils.js";
import type { Active, Changed, Enrolled, Exists, Wrong } from "./outcome.js";

export type Refusal = { result: "refused"; reason: string; retryAfterMs: number };

/** What a box may answer to any request. */
export type General =
  | Refusal
  | { result: "locked" | "no_account" | "unknown" }
  | { result: "denied" | "invalid"; reason: string };

export type Reply =
  | General
  | Enrolled
  | Exists
  | Changed
  | Wrong
  | Active
  | { result: "vacant"; version: number }
  | { result: "share"; share: Uint8Array; version: number }
  | { result: "key"; proof: Uint8Array; parcel: Uint8Array; guessesLeft: number };

/** Throws on whatever is not a reply, which then counts as no answer. */
export function parseReply(text: string): Reply {
  const { result, ...body } = JSON.parse(text);
  switch (result) {
    case "enrolled":
    case "exists":
    case "changed":
    case "locked":
    case "no_account":
    case "unknown":
      return { result };
    case "wrong":
    case "active":
      return { result, guessesLeft: count(body.guesses_left) };
    case "vacant":
      return { result, version: count(body.version) };
    case "share":
      return { result, share: hexToBytes(body.share), version: count(body.version) };
    case "key":
      return {
        result,
        proof: hexToBytes(body.proof),
        parcel: hexToBytes(body.parcel),
        guessesLeft: count(body.guesses_left),
      };
    case "refused":
      return { result, reason: String(body.reason), retryAfterMs: count(body.retry_after_ms) };
    case "denied":
    case "invalid":
      return { result, reason: String(body.reason) };
    default:
      throw new Error("the box's result is not one that this client knows");
  }
}

function count(value: unknown): number {
  if (typeof value === "number" && Number.isSafeInteger(value) && value >= 0) return value;
  throw new Error("the box's reply lacks a number");
}

const GENERAL = ["refused", "locked", "no_account", "unknown", "denied", "invalid"];

export const isGeneral = (reply: { result: string }): reply is General => GENERAL.includes(reply.result);

const OWN_RESULTS = {
  enroll: ["enrolled", "exists", "vacant"],
  begin: ["share", "wrong", "changed"],
  finish: ["key", "wrong"],
  change: ["changed", "wrong"],
  erase: ["changed", "wrong"],
  status: ["active"],
} as const;

export type Call = keyof typeof OWN_RESULTS;
export type ReplyTo<C extends Call> = Reply & { result: General["result"] | (typeof OWN_RESULTS)[C][number] };

export function answers<C extends Call>(call: C, reply: Reply): reply is ReplyTo<C> {
  return isGeneral(reply) || OWN_RESULTS[call].some((result) => result === reply.result);
}
