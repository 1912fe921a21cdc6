// Words that an app can branch on and translate. They are the same in every library, and never change.

import { PREMATURE } from "./generations.js";
import { DENIALS, OBJECTIONS, OBSTACLES, type Outcome } from "./outcome.js";
import { EMPTY } from "./protocol/password.js";
import { KEYBOARD_BOUND, TOO_COMMON, TOO_EMPTY, TOO_SHORT } from "./strength.js";

/** The released outcomes carry only their sentence, so it is looked up among the values that it was made from. */
const CODES = [
  [DENIALS.expired, "credentials"],
  [DENIALS.unknown_key, "credentials"],
  [OBSTACLES.credentials, "credentials"],
  [OBSTACLES.bad_pass, "bad_pass"],
  [OBSTACLES.other_pepper, "other_pepper"],
  [DENIALS.other_account, "other_account"],
  [DENIALS.out_of_scope, "out_of_scope"],
  [PREMATURE, "bad_generation"],
  [EMPTY, "empty_password"],
  [TOO_EMPTY, "empty_password"],
  [TOO_COMMON, "common_password"],
  [TOO_SHORT, "short_password"],
  [KEYBOARD_BOUND, "keyboard_password"],
  [OBJECTIONS.other_key, "other_key"],
  [OBJECTIONS.too_many_changes, "too_many_changes"],
  [OBJECTIONS.moved, "moved"],
  [OBJECTIONS.parked, "parked"],
] as const;

/** Why a call was `refused`, `unknown`, `denied` or `invalid`. For any other result it is that result's name. */
export function codeOf(outcome: Outcome): string {
  if ("obstacle" in outcome) return outcome.obstacle;
  if (!("reason" in outcome)) return outcome.result;
  const known = CODES.find(([reason]) => outcome.reason.startsWith(reason));
  return known?.[1] ?? (outcome.result === "denied" ? "bad_credentials" : "bad_call");
}
