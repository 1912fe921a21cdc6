// Receipts in a folder, as the Rust client keeps them. Each is a file that is named by its hash. One that is half written
// fails its check, and its write has not left.

import { createHash } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
import type { Store } from "../receipts.js";

const ENDING = ".receipt";
const fileName = (receipt: string) => createHash("sha256").update(receipt).digest("hex") + ENDING;

export const folder = (path: string): Store => ({
  list: () =>
    unlessGone(() => fs.readdirSync(path))
      .filter((name) => name.endsWith(ENDING))
      .flatMap((name) =>
        unlessGone(() => [fs.readFileSync(join(path, name), "utf8")]).filter((it) => fileName(it) === name),
      ),
  add(receipt) {
    fs.mkdirSync(path, { recursive: true });
    // The same receipt may be there already, and must stay whole.
    sync(fs.openSync(join(path, fileName(receipt)), fs.constants.O_CREAT | fs.constants.O_WRONLY), receipt);
    if (process.platform !== "win32") sync(fs.openSync(path, "r"));
  },
  remove: (receipt) => fs.rmSync(join(path, fileName(receipt)), { force: true }),
});

function unlessGone(read: () => string[]): string[] {
  try {
    return read();
  } catch (error) {
    if (["ENOENT", "ENOTDIR"].includes((error as NodeJS.ErrnoException).code!)) return [];
    throw error;
  }
}

function sync(file: number, text?: string): void {
  try {
    if (text) fs.writeFileSync(file, text);
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}
