// What a call of a `Backup` can come to. Each result but `done` says what the app does next.

import { hexToBytes } from "@noble/hashes/utils.js";
import { codeOf } from "../codes.js";
import { hiding, isLocked, type Outcome } from "../outcome.js";

export type Done = { result: "done" };
export type Restored = Done & { key: Uint8Array<ArrayBuffer> };
/** The vault holds this key. */
export type On = Restored & { guessesLeft: number };

export type Setback = {
  /**
   * - `retype`: ask for the password or the code again.
   * - `restore`: there is a backup, and this device does not know its key. Ask for the password, or the recovery code.
   * - `set_password`: ask for a new password, and call `turnOn`.
   * - `locked`: no password will ever work. Offer the recovery code, and `startOver`.
   * - `failed`: offer the same call again, later.
   */
  result: "retype" | "restore" | "set_password" | "locked" | "failed";
  /** docs/apps.md lists them. They never change, but more may come. */
  code: string;
  /** In English. */
  reason: string;
  /** After a wrong password. */
  guessesLeft?: number;
};

/** The causes that an `Account` does not know. */
const CAUSES = {
  not_the_password: ["retype", "that is not the password; no guess was spent"],
  mistyped_code: ["retype", "that is not a recovery code; check it for a typo"],
  other_passkey: ["retype", "that passkey does not open this copy of the key; choose another"],
  check_keyboard: [
    "retype",
    "the keyboard may have added a space or changed a sign; no guess was spent, so check the password and send it again",
  ],
  no_key: ["restore", "this device does not hold the backup's key; restore it"],
  changed_elsewhere: [
    "restore",
    "the backup was changed on another device; restore it, or set a new password",
  ],
  overtaken_password: [
    "restore",
    "another device changed the backup first, so this password is not in force",
  ],
  newer_backup: [
    "restore",
    "another device may have set a password since, so nothing was destroyed; restore with that one, or start over again",
  ],
  no_backup: ["set_password", "there is no backup; set a password to turn it on"],
  backup_gone: [
    "set_password",
    "the backup was removed, and not from this device; to turn it on, set a password that you have not used",
  ],
  unfinished_password: ["set_password", "a new password may or may not have been set; set one again"],
  unfinished_turn_off: [
    "set_password",
    "the backup may yet be turned off; turn it off again, or set a password to keep it",
  ],
  no_check: ["set_password", "this device cannot check the password; set a new one"],
  no_credentials: ["failed", "the account service gave no credentials; check the sign-in and the network"],
  bad_generation: [
    "failed",
    "the account service names an earlier generation than before; check the account service",
  ],
  not_saved: [
    "failed",
    "the secure store could not be read or written; unlock the device, or free some space",
  ],
  unreadable_store: [
    "failed",
    "the secure store holds what this library cannot read, and was left as it is; update the app",
  ],
  busy: ["failed", "another call is under way; wait for it"],
} as const;

/** Thrown to end a call. `detail` is an error of the app's own callback or store. */
export class Halt extends Error {
  readonly setback: Setback;

  constructor(why: keyof typeof CAUSES | Outcome, detail?: unknown) {
    super("the call has ended");
    this.setback = setbackFor(why);
    if (detail instanceof Error) this.setback.reason += ` (${detail.message})`;
  }
}

function setbackFor(why: keyof typeof CAUSES | Outcome): Setback {
  if (typeof why === "string") return { result: CAUSES[why][0], code: why, reason: CAUSES[why][1] };
  if (why.result === "no_account") return setbackFor("no_backup");
  const count = why.result === "wrong" && { guessesLeft: why.guessesLeft };
  if (isLocked(why)) {
    const reason =
      "the account was deleted, or has spent all its guesses; use the recovery code, or start over";
    return { result: "locked", code: "locked", reason, ...count };
  }
  if (why.result === "wrong") {
    const [code, reason] = why.isOutdated
      ? [
          "outdated_verdict",
          "that password was wrong when it was first tried, but the backup may have changed since",
        ]
      : ["wrong_password", "wrong password"];
    return { result: "retype", code, reason, ...count };
  }
  const code = codeOf(why);
  const isWeak = ["empty_password", "common_password", "short_password", "keyboard_password"].includes(code);
  return { result: isWeak ? "retype" : "failed", code, reason: "reason" in why ? why.reason : why.result };
}

/** Keys are hex inside a `Backup`. */
export const keyOf = (hex: string): Uint8Array<ArrayBuffer> => Uint8Array.from(hexToBytes(hex));
export const restored = (key: string): Restored => hiding("key", { result: "done", key: keyOf(key) });
export const on = (key: string, guessesLeft: number): On =>
  hiding("key", { result: "done", key: keyOf(key), guessesLeft });

export function setbackIn(error: unknown): Setback {
  if (error instanceof Halt) return error.setback;
  throw error;
}

/** Catches a `Halt`, and nothing else. */
export const instead =
  <T>(value: T) =>
  (error: unknown): T => (setbackIn(error), value);
