// Receipts in a folder, as crates/client/src/driver/receipts.rs keeps them.

import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
import { MARK_DIGITS, hash, type MemoStore, type Store, type Stored } from "../store.js";

const [ENDING, TOLD, NOTED] = [".receipt", ".told", ".noted"];

export const folder = (path: string): Store => ({
  list() {
    return list(path, this.memos, []);
  },
  add(receipt, mark) {
    fs.mkdirSync(path, { recursive: true });
    const draft = `${randomUUID()}.draft`;
    try {
      sync(fs.openSync(join(path, draft), "wx"), receipt);
      return rename(path, draft, `${hash(receipt)}.${mark}${ENDING}`);
    } finally {
      fs.rmSync(join(path, draft), { force: true });
    }
  },
  tell(name, note, floor) {
    const told = `${note}.${floor}${TOLD}`;
    try {
      fs.writeFileSync(join(path, told), "");
      syncFolder(path);
    } catch {
      const parts = [name.split(".")[0], markIn(name), told];
      name = rename(path, name, parts.filter(Boolean).join(".") + ENDING);
    }
    untell(path, note, told);
    return name;
  },
  untell: (note) => untell(path, note),
  remove: (name) => fs.rmSync(join(path, name), { force: true }),
  memos: {
    listed: [],
    read: (name) => fs.readFileSync(join(path, name)),
    add(name, memo) {
      fs.mkdirSync(path, { recursive: true });
      fs.writeFileSync(join(path, name), memo, { flush: true });
    },
    remove: (name) => fs.rmSync(join(path, name), { force: true }),
  },
  addNote: (note) => fs.writeFileSync(join(path, note + NOTED), ""),
  removeNote: (note) => fs.rmSync(join(path, note + NOTED), { force: true }),
  hasNote: (note) => fs.existsSync(join(path, note + NOTED)),
});

function list(path: string, memos: MemoStore, gone: string[]): Stored[] {
  const names = namesIn(path);
  memos.listed = names.filter((name) => name.endsWith(".memo"));
  const [found, notes] = [[] as Stored[], names.filter((name) => name.includes(TOLD)).join()];
  for (const key of names.filter((name) => name.endsWith(ENDING))) {
    let text = "";
    try {
      text = fs.readFileSync(join(path, key), "utf8");
    } catch (error) {
      // Another process has just replaced it, with one that this listing may lack.
      if (isGone(error) && !gone.includes(key)) return list(path, memos, [...gone, key]);
    }
    const told = (note: string) =>
      new RegExp(`${note}\\.(\\d{1,5})\\${TOLD}`).exec(notes)?.slice(1).map(Number)[0];
    found.push({ key, text, isDamaged: !key.startsWith(hash(text)), mark: markIn(key), told });
  }
  return found;
}

const markIn = (name: string) => name.split(".", 2).find((it, at) => at === 1 && it.length === MARK_DIGITS);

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
  syncFolder(path);
  return to;
}

function untell(path: string, note: string, kept?: string): void {
  for (const name of namesIn(path))
    if (name.startsWith(note) && name.endsWith(TOLD) && name !== kept)
      fs.rmSync(join(path, name), { force: true });
}

function syncFolder(path: string): void {
  if (process.platform !== "win32") sync(fs.openSync(path, "r"));
}

function sync(file: number, text?: string): void {
  try {
    if (text) fs.writeFileSync(file, text);
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}
