// Makes a module of the Rust client's list of common passwords, so that there is only one list.

import { readFileSync, writeFileSync } from "node:fs";

const list = readFileSync("../../crates/client/src/common-passwords.txt", "utf8").trim();
writeFileSync("src/common-passwords.ts", `export const LISTED: string = ${JSON.stringify(list)};\n`);
