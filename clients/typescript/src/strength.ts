// Which new passwords are refused. The rule is the Rust client's, and tests compare the lists and the verdicts.
//
// An attacker gets ten guesses and no more. So a password need not resist a search, only stay out of the first
// guesses that an insider would try on everyone. And the same keys must give it again on another keyboard.

import { LISTED } from "./common-passwords.js";
import { normalised } from "./protocol/spelling.js";

/** Favourites that the list is too old or too English to have. */
const ALSO_COMMON =
  "121212 123123123 aa12345678 admin123 contraseña hushline login p@ssword password! password1234 " +
  "qwertz senha welcome123 пароль";

export const COMMON: readonly string[] = [...ALSO_COMMON.split(" "), ...LISTED.split("\n")];

/** A password is common if one who tries the list, with digits and symbols around each entry, finds it this soon. */
const COMMON_WITHIN_GUESSES = 2 ** 20;
const LONGEST_ADDITION = 8;
const RANK_OF_PATTERNS = 10_000;

const LOOK_ALIKES = "4@31!l05$7";
const THEIR_LETTERS = "aaeiiiosst";

/** Each entry's place in the list, by its spelling without look-alikes. A page that only recovers never makes it. */
let ranks: Map<string, number> | undefined;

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

/** What smart punctuation makes of `--`. Folding makes one hyphen of each. */
const LONG_DASH = /[\u2013-\u2015]/;

/** Folded text that smart punctuation changes, or makes. No spelling can undo that: see journal/smart-punctuation.md. */
const REWRITTEN = [
  /--/,
  /["«»‹›〈〉《》「」『』〝〞〟⹂]/,
  // Within a word it is an apostrophe in every language. Elsewhere it may become any single quotation mark.
  /(?<![\p{Alphabetic}\p{N}])'|'(?![\p{Alphabetic}\p{N}])/u,
  // Two spaces become a full stop and a space, and French puts a space before the other four.
  /[ .] | [?!:;]/,
];

/** It takes 7 digits, 5 letters, or 4 characters that mix letters and digits. */
export const DEFAULT_BITS = 20;

export const TOO_EMPTY = "the new password is empty; choose one";
export const TOO_COMMON = "that password is too common; choose another";
export const TOO_SHORT = "that password is too short";
export const KEYBOARD_BOUND =
  'some keyboards change quotation marks, double or long dashes, and the spaces in "a  b", "a. b" or "a ?"; leave those out of the password';

/** `reason` is in words for the person who chose the password. */
export type Weakness = ({ kind: "empty" | "common" | "keyboard" } | { kind: "short"; more: number }) & {
  reason: string;
};

/** Why a new password would be refused, if it would. It is cheap enough to call at every keystroke. */
export function weaknessOf(password: string, leastBits = DEFAULT_BITS): Weakness | undefined {
  const typed = normalised(password, "folded");
  if (typed === "") return { kind: "empty", reason: TOO_EMPTY };
  const lower = typed.toLowerCase();
  if (isCommon(lower)) {
    return { kind: "common", reason: TOO_COMMON };
  }
  if (dependsOnTheKeyboard(password)) {
    return { kind: "keyboard", reason: KEYBOARD_BOUND };
  }
  const alphabet = CLASSES.reduce((sum, [members, size]) => sum + (members.test(typed) ? size : 0), 0);
  const more = Math.ceil(leastBits / Math.log2(alphabet)) - [...typed].length;
  if (more <= 0) return undefined;
  return { kind: "short", more, reason: `${TOO_SHORT}; add ${more} or more characters` };
}

/** Tries each way to cut the text into an entry of the list, and digits and symbols before and after it. */
function isCommon(text: string): boolean {
  ranks ??= new Map(COMMON.map((entry, at) => [withoutLookAlikes(entry), at + 1] as const).reverse());
  const plain = withoutLookAlikes(text);
  const mostBefore = /^[^a-z\P{ASCII}]*/u.exec(text.slice(0, LONGEST_ADDITION))![0].length;
  const mostAfter = /[^a-z\P{ASCII}]*$/u.exec(text.slice(-LONGEST_ADDITION))![0].length;
  for (let start = 0; start <= mostBefore; start++) {
    for (let end = Math.max(text.length - mostAfter, start + 1); end <= text.length; end++) {
      const listed = ranks.get(plain.slice(start, end));
      const rank = listed ?? (isPattern([...text.slice(start, end)]) ? RANK_OF_PATTERNS : Infinity);
      const additions = guessesToAdd(text.slice(0, start)) * guessesToAdd(text.slice(end));
      if (rank * additions <= COMMON_WITHIN_GUESSES) return true;
    }
  }
  return false;
}

function withoutLookAlikes(text: string): string {
  return text.replace(/[4@31!l05$7]/g, (character) => THEIR_LETTERS[LOOK_ALIKES.indexOf(character)]!);
}

/** Ten for each digit and for each symbol but the first. A year, or a count such as 1234, is worth two digits. */
function guessesToAdd(addition: string): number {
  const number = addition.replace(/^\D+|\D+$/g, "");
  const digits = addition.replace(/\D/g, "").length;
  const symbols = addition.length - digits;
  const isHabit = /^(19|20)\d\d$/.test(number) || "1234567890".startsWith(number);
  return 10 ** ((isHabit ? Math.min(digits, 2) : digits) + Math.max(symbols - 1, 0));
}

/** One or two characters over and over, or a run along a row in either direction. */
function isPattern(characters: string[]): boolean {
  const runs = [characters.join(""), characters.toReversed().join("")];
  const repeats = characters.every((character, at) => character === characters[at % 2]);
  return characters.length >= 4 && (repeats || ROWS.some((row) => runs.some((run) => row.includes(run))));
}

export function dependsOnTheKeyboard(password: string): boolean {
  const typed = normalised(password, "folded");
  return LONG_DASH.test(normalised(password, "nfkc")) || REWRITTEN.some((it) => it.test(typed));
}
