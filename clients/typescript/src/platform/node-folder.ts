// Receipts in a folder, as crates/client/src/driver/receipts.rs keeps them.

import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
import { BRIEF, hash, type Store, type Stored } from "../store.js";

const [ENDING, UNMARKED, NOTED] = [".receipt", ".unmarked.receipt", ".noted"];

export const folder = (path: string): Store => ({
  list: () => list(path, []),
  add(receipt, mayBeBrief) {
    fs.mkdirSync(path, { recursive: true });
    const draft = `${randomUUID()}.draft`;
    try {
      sync(fs.openSync(join(path, draft), "wx"), receipt);
      return rename(path, draft, hash(receipt) + ENDING);
    } catch (error) {
      if (!mayBeBrief) throw error;
      fs.writeFileSync(join(path, draft), "");
      return rename(path, draft, receipt + BRIEF);
    } finally {
      fs.rmSync(join(path, draft), { force: true });
    }
  },
  unmark: (name) => (name.endsWith(UNMARKED) ? name : rename(path, name, name.replace(ENDING, UNMARKED))),
  remove: (name) => fs.rmSync(join(path, name), { force: true }),
  addNote: (note) => fs.writeFileSync(join(path, note + NOTED), ""),
  removeNote: (note) => fs.rmSync(join(path, note + NOTED), { force: true }),
  hasNote: (note) => fs.existsSync(join(path, note + NOTED)),
});

function list(path: string, gone: string[]): Stored[] {
  const names = namesIn(path);
  const brief = names.filter((name) => name.endsWith(BRIEF));
  const found = brief.map((key): Stored => ({ key, text: key.slice(0, -BRIEF.length), is: "unmarked" }));
  for (const key of names.filter((name) => name.endsWith(ENDING))) {
    let text = "";
    try {
      text = fs.readFileSync(join(path, key), "utf8");
    } catch (error) {
      // Another process has just replaced it, with one that this listing may lack.
      if (isGone(error) && !gone.includes(key)) return list(path, [...gone, key]);
    }
    const is = key === hash(text) + ENDING ? "whole" : key === hash(text) + UNMARKED ? "unmarked" : "damaged";
    found.push({ key, text, is });
  }
  return found;
}

function namesIn(path: string): string[] {
  try {
    return fs.readdirSync(path);
  } catch (error) {
    if (isGone(error)) return [];
    throw error;
  }
}

const isGone = (error: unknown) => ["ENOENT", "ENOTDIR"].includes((error as NodeJS.ErrnoException).code!);

function rename(path: string, from: string, to: string): string {
  fs.renameSync(join(path, from), join(path, to));
  if (process.platform !== "win32") sync(fs.openSync(path, "r"));
  return to;
}

function sync(file: number, text?: string): void {
  try {
    if (text) fs.writeFileSync(file, text);
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}
