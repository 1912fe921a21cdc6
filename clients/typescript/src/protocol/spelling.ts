// Section 3 of docs/protocol.md: which typed texts are the same password.

import { ASSIGNED, FOLDING } from "./unicode-14.js";

/** A record keeps its rule for life. New passwords are `folded`, and version 0.1.0 makes records with `nfkc`. */
export const SPELLINGS = ["folded", "nfkc"] as const;
export type Spelling = (typeof SPELLINGS)[number];

/** The text that is stretched. */
export function normalised(typed: string, spelling: Spelling): string {
  if (spelling === "nfkc") return asInUnicode14(typed, "NFKC");
  // Letters are taken apart first and put together last, so folding again changes nothing.
  const parts = Array.from(asInUnicode14(typed, "NFKD"), folded).join("");
  // Without the look behind, a long run of spaces inside the text would take quadratic time.
  return asInUnicode14(parts.replace(/^ +|(?<! ) +$/g, ""), "NFKC");
}

/** Tables from before Unicode 14, or none, may give other bytes for all but ASCII. That version added U+A7F2. */
export const canNormalise = (typed: string): boolean =>
  "\ua7f2".normalize("NFKC") === "C" || /^[\0-\x7f]*$/.test(typed);

/** Whatever the tables, a later character stays as it is, and nothing combines across it. */
const asInUnicode14 = (text: string, form: "NFKC" | "NFKD"): string =>
  text.replace(ASSIGNED, (run) => run.normalize(form));

function folded(character: string): string {
  const point = character.codePointAt(0)!;
  const range = FOLDING.find(({ first, last }) => first <= point && point <= last);
  if (!range) return character;
  if (range.becomes === "digit") return String(point - range.first);
  return range.becomes === "nothing" ? "" : String.fromCodePoint(parseInt(range.becomes, 16));
}
