// Makes modules of the Rust client's common passwords and tables of characters, so that each is kept once.

import { readFileSync, writeFileSync } from "node:fs";

const list = readFileSync("../../crates/client/src/common-passwords.txt", "utf8").trim();
writeFileSync("src/common-passwords.ts", `export const LISTED: string = ${JSON.stringify(list)};\n`);

const ranges = readFileSync("../../crates/client/src/unicode-14.txt", "utf8").replace(/\w+/g, "\\u{$&}").replace(/\s/g, "");
const folding = readFileSync("../../crates/client/src/folding.txt", "utf8").trim().split(/\r?\n/).flatMap((line) => {
  const [becomes, ...ranges] = line.split(" ");
  return ranges.map((range) => range.split("-").map((hex) => parseInt(hex, 16))).map(([first, last]) => ({ first, last, becomes }));
});
writeFileSync("src/protocol/unicode-14.ts", `// prettier-ignore
export const ASSIGNED: RegExp = /[${ranges}]+/gu;
// prettier-ignore
export const FOLDING: { first: number; last: number; becomes: string }[] = ${JSON.stringify(folding)};\n`);
