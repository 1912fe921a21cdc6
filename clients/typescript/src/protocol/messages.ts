// Section 4 of docs/protocol.md: what phone and box say to each other. A name's place in its list is its number.

import { Reader, text, varint } from "./encoding.js";
import type { Stretching } from "./fleet.js";
import { join } from "./primitives.js";

const PURPOSES = [
  "exchange",
  "write",
  "status",
  "current_exchange",
  "recall",
  "recall_reset",
  "reset",
  "whereabouts",
  "move",
  "origin",
  "marks",
] as const;
// Only older apps send a memo or a try after one, and hear `retyped`.
const FINISHES = ["try", "enroll", "reset", "delete", "move", "memo", "try_after", "anchored_try"] as const;
const STEPS = ["park", "leave", "arrive", "ask", "tell", "identify", "offer", "leave_as", "inquire"] as const;
// prettier-ignore
const WHEREABOUTS = [
  "vacant", "here", "parked", "left", "arrived", "stayed", "identified", "in_the_way", "early",
] as const;
const AIMS = ["recover", "change", "erase", "recover_again"] as const;
// prettier-ignore
const ANSWERS = [
  "exchange", "ticket", "key", "wrong", "enrolled", "exists", "vacant", "changed", "active", "locked",
  "no_account", "again", "allowance_spent", "denied", "invalid", "unseen", "same_key", "whereabouts",
  "retyped", "barred", "repeated", "marked",
] as const;
// prettier-ignore
const DENIALS = [
  "malformed", "algorithm", "unknown_key", "forged", "other_fleet", "other_account", "expired", "early",
  "long_lived", "bad_scope", "out_of_scope",
] as const;
// prettier-ignore
const OBJECTIONS = [
  "malformed", "other_ticket", "share", "verifier", "cost", "too_many_changes", "other_key", "pepper_check",
  "moved", "voucher", "parked",
] as const;

export type Purpose = (typeof PURPOSES)[number];
export type Denial = (typeof DENIALS)[number];
export type Objection = (typeof OBJECTIONS)[number];

/** A recall has a `share`, which for a reset is its id. For `whereabouts` it is the predecessor. */
export type Open = { account: string; token: string; purpose: Purpose; share?: Uint8Array };

export type NewRecord = {
  verifier: Uint8Array;
  wrappedKey: Uint8Array;
  cost: Stretching;
  resetCheck: Uint8Array;
  pepperCheck?: Uint8Array;
};
export type Aim = { kind: "recover" | "erase" | "recover_again" } | { kind: "change"; record: NewRecord };

export type Write =
  | { kind: "enroll"; id: Uint8Array; version: number; record: NewRecord }
  | { kind: "reset"; id: Uint8Array; secret: Uint8Array; record: NewRecord }
  | { kind: "delete" };

type Tried = { account: string; share: Uint8Array; proof: Uint8Array; aim: Aim; earlier: Uint8Array[] };

export type Finish =
  | ({ kind: "try" } & Tried)
  | ({ kind: "anchored_try"; offset: Uint8Array } & Tried)
  | { kind: "move"; account: string; move: Move }
  | Write;

/** `from` is the predecessor's id and root. */
export type Move =
  | { step: "leave"; version: number; to: Uint8Array }
  | { step: "arrive"; from: Uint8Array; voucher: Uint8Array }
  | { step: "ask" }
  | { step: "tell"; from: Uint8Array; notice: Uint8Array }
  | { step: "identify"; copy: Uint8Array }
  | { step: "offer"; from: Uint8Array; identity: Identity; copy?: Copy }
  | { step: "leave_as"; version: number; record: Uint8Array; to: Uint8Array; secret: Uint8Array }
  | { step: "inquire"; from: Uint8Array; record: Uint8Array; id: Uint8Array; pepperCheck?: Uint8Array };

/** The old fleet's name for its record. `rest` is a copy's name, and the signature. */
export type Identity = { version: number; record: Uint8Array; rest: Uint8Array };
export type Copy = { id: Uint8Array; record: NewRecord };

export type Whereabouts =
  | { is: "vacant"; version: number }
  | { is: "here"; version: number }
  | { is: "left"; voucher: Uint8Array }
  | { is: "stayed"; notice: Uint8Array; version?: number }
  | { is: "identified"; identity: Identity }
  | { is: "in_the_way"; copy: Uint8Array }
  | { is: "parked" | "arrived" | "early" };

export type Ticket = { sealed: Uint8Array; key: Uint8Array };

export type Answer =
  | {
      kind: "exchange";
      ticket: Ticket;
      share: Uint8Array;
      version: number;
      cost: Stretching;
      /** To a change that keeps the backup key: this record holds that key too. */
      isSameKey?: true;
    }
  | { kind: "ticket"; ticket: Ticket }
  | { kind: "key"; proof: Uint8Array; parcel: Uint8Array; guessesLeft: number }
  | { kind: "wrong" | "repeated" | "enrolled" | "active"; guessesLeft: number }
  | { kind: "vacant" | "unseen"; version: number }
  | { kind: "marked"; version: number; key: Uint8Array; record: Uint8Array }
  | { kind: "whereabouts"; whereabouts: Whereabouts }
  | { kind: "denied"; denial: Denial }
  | { kind: "invalid"; objection: Objection }
  | { kind: "exists" | "changed" | "locked" | "no_account" | "again" | "allowance_spent" | "barred" };

export const encodeOpen = ({ account, token, purpose, share }: Open): Uint8Array =>
  join(text(account), text(token), PURPOSES.indexOf(purpose), share ?? "");

export const encodeFinish = (finish: Finish): Uint8Array =>
  join(FINISHES.indexOf(finish.kind), ...fieldsOf(finish));

function fieldsOf(finish: Finish): Uint8Array[] {
  switch (finish.kind) {
    case "try": {
      const { account, share, proof, aim, earlier } = finish;
      const encodedAim = join(AIMS.indexOf(aim.kind), aim.kind === "change" ? encodeRecord(aim.record) : "");
      return [text(account), share, proof, encodedAim, varint(earlier.length), ...earlier];
    }
    case "anchored_try":
      return [...fieldsOf({ ...finish, kind: "try" }), finish.offset];
    case "enroll":
      return [finish.id, varint(finish.version), encodeRecord(finish.record)];
    case "reset":
      return [finish.id, finish.secret, encodeRecord(finish.record)];
    case "delete":
      return [];
    case "move":
      return [text(finish.account), join(STEPS.indexOf(finish.move.step)), ...fieldsOfMove(finish.move)];
  }
}

function fieldsOfMove(move: Move): Uint8Array[] {
  switch (move.step) {
    case "leave":
      return [varint(move.version), move.to, join(0)];
    case "arrive":
      return [move.from, move.voucher];
    case "ask":
      return [];
    case "tell":
      return [move.from, move.notice];
    case "identify":
      return [move.copy];
    case "offer": {
      const { from, identity, copy } = move;
      const offered = copy ? join(1, copy.id, encodeRecord(copy.record)) : join(0);
      return [from, varint(identity.version), identity.record, identity.rest, offered];
    }
    case "leave_as":
      return [varint(move.version), move.record, move.to, move.secret];
    case "inquire":
      return [move.from, move.record, move.id, move.pepperCheck ? join(1, move.pepperCheck) : join(0)];
  }
}

const encodeRecord = ({ verifier, wrappedKey, cost, resetCheck, pepperCheck }: NewRecord): Uint8Array =>
  join(
    verifier,
    wrappedKey,
    varint(cost.memory_kib),
    varint(cost.passes),
    varint(cost.lanes),
    resetCheck,
    pepperCheck ? join(1, pepperCheck) : 0,
  );

/** Throws unless the bytes are one answer and then zeros. */
export function decodeAnswer(padded: Uint8Array): Answer {
  const reader = new Reader(padded);
  const answer = readAnswer(reader);
  if (reader.rest.some((byte) => byte !== 0)) throw new RangeError("the padding is not zeros");
  return answer;
}

function readAnswer(reader: Reader): Answer {
  const kind = reader.oneOf(ANSWERS);
  const ticket = () => ({ sealed: reader.bytes(320), key: reader.bytes(32) });
  const cost = () => ({ memory_kib: reader.varint(), passes: reader.varint(), lanes: reader.varint() });
  switch (kind) {
    case "exchange":
    case "same_key":
      return {
        kind: "exchange",
        ...(kind === "same_key" && { isSameKey: true }),
        ticket: ticket(),
        share: reader.bytes(32),
        version: reader.varint(),
        cost: cost(),
      };
    case "ticket":
      return { kind, ticket: ticket() };
    case "key":
      return { kind, proof: reader.bytes(32), parcel: reader.bytes(64), guessesLeft: reader.byte() };
    case "wrong":
    case "repeated":
    case "enrolled":
    case "active":
      return { kind, guessesLeft: reader.byte() };
    case "retyped":
      throw new RangeError("no memo was sent");
    case "vacant":
    case "unseen":
      return { kind, version: reader.varint() };
    case "marked":
      return { kind, version: reader.varint(), key: reader.bytes(16), record: reader.bytes(16) };
    case "whereabouts":
      return { kind, whereabouts: readWhereabouts(reader) };
    case "denied":
      return { kind, denial: reader.oneOf(DENIALS) };
    case "invalid":
      return { kind, objection: reader.oneOf(OBJECTIONS) };
    default:
      return { kind };
  }
}

function readWhereabouts(reader: Reader): Whereabouts {
  const is = reader.oneOf(WHEREABOUTS);
  if (is === "vacant" || is === "here") return { is, version: reader.varint() };
  if (is === "stayed") {
    const version = reader.oneOf(["locked", "open"]) === "open" ? reader.varint() : undefined;
    return {
      is,
      version,
      notice: join(version === undefined ? 0 : join(1, varint(version)), reader.bytes(64)),
    };
  }
  if (is === "identified")
    return { is, identity: { version: reader.varint(), record: reader.bytes(16), rest: reader.bytes(80) } };
  if (is === "in_the_way") return { is, copy: reader.bytes(16) };
  return is === "left" ? { is, voucher: reader.bytes(81) } : { is };
}
