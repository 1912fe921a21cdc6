// What a call can come to. docs/apps.md says what to tell the person for each.

import type { BadCredentials } from "./protocol/credentials.js";
import type { Denial, Objection } from "./protocol/messages.js";

/** With fewer than ten guesses left, warn the person: someone else may have spent them. */
export type Enrolled = { result: "enrolled"; guessesLeft: number };
export type Exists = { result: "exists" };
export type Key = { result: "key"; key: Uint8Array<ArrayBuffer>; guessesLeft: number };
export type Changed = { result: "changed" };
export type Erased = { result: "erased" };
/**
 * It is outdated if this call repeated or resumed a try that had been counted already, and the record may have been replaced
 * since. The password may then be right by now. To try it again is a new guess.
 */
export type Wrong = { result: "wrong"; guessesLeft: number; isOutdated?: true };
export type Active = { result: "active"; guessesLeft: number };

/** What any call can come to. Only after `unknown` may something have been counted or stored, even later. */
export type Failure =
  | { result: "locked" }
  | { result: "no_account" }
  | { result: "refused" | "unknown"; obstacle: Obstacle; reason: string }
  | { result: "denied" | "invalid"; reason: string };

export type Outcome = Enrolled | Exists | Key | Changed | Erased | Wrong | Active | Failure;

/** Why a call has no answer. Of several, the one listed last is reported, since it says the most. */
export const OBSTACLES = {
  unreachable: "no gateway answered; check the network and try again",
  no_answer: "a gateway was reached, but no box answered in time; try again later",
  false_fleet:
    "whoever answers cannot read calls sealed to this fleet, so it learned nothing; check the fleet file",
  bad_pass:
    "the gateways refuse the pass: the account service makes it with another secret than theirs, or for over 24 hours",
  credentials: "the credentials have expired, or are no longer accepted; get new ones",
  overload: "the vault is busy; try again later",
  no_majority: "most sites' gateways report no live majority; try again later",
  allowance_spent:
    "the vault has done all of this that its custodians allow for now; the key is safe, so try again later",
  cost: "the record was stretched at a cost that this app does not accept; update the app",
  overtaken: "the record was changed meanwhile, perhaps from another device; its password may be another now",
  not_yet: "it has not taken effect so far, and still may; make the same request again",
  earlier_change:
    "an earlier change from this device has taken effect; go on with the password that it left in force",
  other_pepper:
    "the credentials hold another pepper than the record was made with, so the account service is at fault; try again later with new ones",
  no_worker:
    "the script that stretches passwords did not run; check the network, and that browser-worker.js is served",
  cancelled: "the app cancelled the call",
  maybe_changed:
    "an earlier request from this device may have changed the record; its password and key may be the old ones, or any that were sent since the last confirmed change",
  not_saved:
    "the receipt could not be saved or read, so the request was not sent; give the account a place for receipts that it can write to",
  own_change:
    "a change from this device has taken effect, though perhaps not the last one; go on with the password that was set at the time given, or with the same as before if no time is given",
  moving: "the account is moving to a new vault; the key is safe, so try again in half an hour",
} as const;

export type Obstacle = keyof typeof OBSTACLES;

export const DENIALS: Record<Denial | BadCredentials, string> = {
  empty: "the credentials are empty; get them from the account service",
  stray:
    "the credentials hold a quote, a space, a line break, padding or another stray character; give the one word from the account service",
  parts:
    "the credentials are not a pass and a JWT with a ~ between them; get all of them from the account service",
  pass: "the credentials' part before the ~ is not 48 or 80 bytes in base64url; check the account service",
  too_long: "the token is over 1500 bytes long; issue one with fewer claims",
  malformed: "the token is not a JWT with sub, aud, exp, and iat or nbf; get one from the account service",
  algorithm: "the token must be signed with EdDSA and have no critical extensions",
  unknown_key:
    "the token's kid is missing, or names no issuer in this fleet's charter; check the account service's key",
  forged: "the token's signature is wrong; get one from the account service",
  other_fleet: "the token is for another fleet; check the fleet file",
  other_account:
    "the token is for another account, so nothing was sent; do not change the account to match it",
  expired: "the token has expired; get a new one",
  early: "the token is not valid yet; check the account service's clock",
  long_lived: "the token lasts for more than 24 hours; issue shorter ones, with times in seconds",
  bad_scope:
    "a scope must list some of status, enroll, recover, change, erase, reset, delete and move, with one space between them",
  out_of_scope: "the token's scope does not allow this call; get one that does from the account service",
};

export const OBJECTIONS: Record<Objection, string> = {
  malformed: "the call does not decode; see docs/protocol.md",
  other_ticket: "the ticket is for another account or purpose; open again",
  share: "the share is not a valid ristretto255 point",
  verifier: "the verifier is not a canonical scalar and a valid ristretto255 point",
  cost: "the record's cost is not one that Argon2id allows within 4 GiB",
  too_many_changes: "this account has been changed too often to take another record",
  other_key: "this is not the backup key that the account holds",
  pepper_check: "a record needs a pepper check if the fleet has a pepper, and only then; update the app",
  moved: "this account has moved to another fleet; update the app",
  voucher:
    "the predecessor's root or voucher is false, or one fleet's custodians have not named the other; check the fleet file, and the orders `predecessor` and `successor`",
  parked:
    "a key or a count may be on its way to this name from another fleet; use an app that names that fleet, or ask the operators",
};

/** An app that logs its outcomes, with Node's `console.log` or as JSON, must not log the backup key. */
export function recovered(key: Uint8Array, guessesLeft: number): Key {
  return hiding("key", { result: "key", key: Uint8Array.from(key), guessesLeft });
}

export function hiding<const T extends object>(field: keyof T, outcome: T): T {
  const shown = { value: () => ({ ...outcome, [field]: "(hidden)" }) };
  const inspect = Symbol.for("nodejs.util.inspect.custom");
  return Object.defineProperties(outcome, { toJSON: shown, [inspect]: shown });
}

/** Whether a call was denied because the record has another pepper, which is what `repair` is for. */
export const isOtherPepper = (outcome: Outcome): boolean =>
  outcome.result === "denied" && outcome.reason === OBSTACLES.other_pepper;

export const hasMoved = (outcome: Outcome): boolean =>
  outcome.result === "invalid" && outcome.reason === OBJECTIONS.moved;

export const awaitsAMove = (outcome: Outcome): boolean =>
  outcome.result === "invalid" && outcome.reason === OBJECTIONS.parked;

export const isOutOfScope = (outcome: Outcome): boolean =>
  outcome.result === "denied" && outcome.reason === DENIALS.out_of_scope;

export const denied = (denial: Denial | BadCredentials): Failure => ({
  result: "denied",
  reason: DENIALS[denial],
});
export const objected = (objection: Objection): Failure => ({
  result: "invalid",
  reason: OBJECTIONS[objection],
});

/** Thrown to end a call early. With an obstacle, it is `refused` or `unknown` by what has been sent. */
export class Stop extends Error {
  constructor(readonly why: Obstacle | Failure) {
    super("the call has ended");
  }
}

export const isLocked = (it: Outcome): boolean =>
  it.result === "locked" || (it.result === "wrong" && it.guessesLeft === 0);
