// Makes modules of the Rust client's lists of common passwords and of Unicode 14's characters, so that each is kept once.

import { readFileSync, writeFileSync } from "node:fs";

const list = readFileSync("../../crates/client/src/common-passwords.txt", "utf8").trim();
writeFileSync("src/common-passwords.ts", `export const LISTED: string = ${JSON.stringify(list)};\n`);

const ranges = readFileSync("../../crates/client/src/unicode-14.txt", "utf8").replace(/\w+/g, "\\u{$&}").replace(/\s/g, "");
writeFileSync("src/protocol/unicode-14.ts", `// prettier-ignore\nexport const ASSIGNED: RegExp = /[${ranges}]+/gu;\n`);
