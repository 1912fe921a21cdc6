// Which new passwords are refused. The rule is the Rust client's, and a test compares the lists.
//
// An attacker gets ten guesses and no more. So a password need not resist a search, only stay out of the first
// guesses that an insider would try on everyone.

import { LISTED } from "./common-passwords.js";

/** Favourites that the list is too old or too English to have. */
const ALSO_COMMON =
  "121212 123123123 aa12345678 admin123 contraseña hushline login p@ssword password! password1234 " +
  "qwertz senha welcome123 пароль";

export const COMMON: ReadonlySet<string> = new Set([...LISTED.split("\n"), ...ALSO_COMMON.split(" ")]);

const ROWS = [
  "01234567890",
  "abcdefghijklmnopqrstuvwxyz",
  "qwertyuiop",
  "azertyuiop",
  "asdfghjkl",
  "zxcvbnm",
];

/** The classes of characters, each with how many it is taken to have. */
const CLASSES: [RegExp, number][] = [
  [/[0-9]/, 10],
  [/[a-z]/, 26],
  [/[A-Z]/, 26],
  [/[^0-9a-zA-Z\P{ASCII}]/u, 33],
  [/\P{ASCII}/u, 64],
];

/** It takes 7 digits, 5 letters, or 4 characters that mix letters and digits. */
export const DEFAULT_BITS = 20;

/** `reason` is in words for the person who chose the password. */
export type Weakness = ({ kind: "empty" | "common" } | { kind: "short"; more: number }) & { reason: string };

/** Why a new password would be refused, if it would. It is cheap enough to call at every keystroke. */
export function weaknessOf(password: string, leastBits = DEFAULT_BITS): Weakness | undefined {
  const typed = password.normalize("NFKC").trim();
  if (typed === "") return { kind: "empty", reason: "the new password is empty; choose one" };
  const lower = typed.toLowerCase();
  if (COMMON.has(lower) || isPattern([...lower])) {
    return { kind: "common", reason: "that password is too common; choose another" };
  }
  const alphabet = CLASSES.reduce((sum, [members, size]) => sum + (members.test(typed) ? size : 0), 0);
  const more = Math.ceil(leastBits / Math.log2(alphabet)) - [...typed].length;
  if (more <= 0) return undefined;
  return { kind: "short", more, reason: `that password is too short; add ${more} or more characters` };
}

/** One or two characters over and over, or a run along a row in either direction. */
function isPattern(characters: string[]): boolean {
  const runs = [characters.join(""), characters.toReversed().join("")];
  const repeats = characters.every((character, at) => character === characters[at % 2]);
  return characters.length >= 4 && (repeats || ROWS.some((row) => runs.some((run) => row.includes(run))));
}
