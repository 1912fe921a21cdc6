// Receipts in a folder, as the Rust client keeps them. Each is the name of an empty file, so none is ever half written.

import { closeSync, fsyncSync, mkdirSync, openSync, readdirSync, rmSync } from "node:fs";
import { join } from "node:path";
import type { Store } from "../receipts.js";

export const folder = (path: string): Store => ({
  list() {
    try {
      return readdirSync(path);
    } catch (error) {
      if (["ENOENT", "ENOTDIR"].includes((error as NodeJS.ErrnoException).code!)) return [];
      throw error;
    }
  },
  add(receipt) {
    mkdirSync(path, { recursive: true });
    sync(openSync(join(path, receipt), "w"));
    if (process.platform !== "win32") sync(openSync(path, "r"));
  },
  remove: (receipt) => rmSync(join(path, receipt), { force: true }),
});

function sync(file: number): void {
  try {
    fsyncSync(file);
  } finally {
    closeSync(file);
  }
}
