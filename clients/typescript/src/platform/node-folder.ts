// Receipts in a folder, as crates/client/src/driver/receipts.rs keeps them.

import { randomUUID } from "node:crypto";
import * as fs from "node:fs";
import { join } from "node:path";
import { MARK_DIGITS, hash, type Store, type Stored } from "../store.js";

const [ENDING, TOLD, NOTED] = [".receipt", ".told", ".noted"];
const ANCHOR = ".anchor";

export const folder = (path: string): Store => ({
  list: () => list(path, []),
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
  anchors: {
    use(name, anchor, mark) {
      fs.mkdirSync(path, { recursive: true });
      useAnchor(join(path, name + ANCHOR), anchor, mark);
    },
    read: (name) => fs.readFileSync(join(path, name + ANCHOR)),
    remove: (name) => fs.rmSync(join(path, name + ANCHOR), { force: true }),
  },
  addNote: (note) => fs.writeFileSync(join(path, note + NOTED), ""),
  removeNote: (note) => fs.rmSync(join(path, note + NOTED), { force: true }),
  hasNote: (note) => fs.existsSync(join(path, note + NOTED)),
});

function list(path: string, gone: string[]): Stored[] {
  const names = namesIn(path);
  const [found, notes] = [[] as Stored[], names.filter((name) => name.includes(TOLD)).join()];
  for (const key of names.filter((name) => name.endsWith(ENDING))) {
    let text = "";
    try {
      text = fs.readFileSync(join(path, key), "utf8");
    } catch (error) {
      // Another process has just replaced it, with one that this listing may lack.
      if (isGone(error) && !gone.includes(key)) return list(path, [...gone, key]);
    }
    const told = (note: string) =>
      new RegExp(`${note}\\.(\\d{1,5})\\${TOLD}`).exec(notes)?.slice(1).map(Number)[0];
    found.push({ key, text, isDamaged: !key.startsWith(hash(text)), mark: markIn(key), told });
  }
  return found;
}

const markIn = (name: string) => name.split(".", 2).find((it, at) => at === 1 && it.length === MARK_DIGITS);

/** As crates/client/src/driver/anchor.rs does. Of processes that append at once, all read the first one's bytes. */
function useAnchor(path: string, anchor: Uint8Array, mark: Uint8Array): void {
  if ((fs.statSync(path, { throwIfNoEntry: false })?.size ?? 0) < anchor.length) {
    try {
      fs.appendFileSync(path, anchor, { flush: true });
    } catch {
      // A hole needs no room, and keeps the anchor at zero once there is some.
      fs.truncateSync(path, anchor.length);
    }
  }
  const file = fs.openSync(path, "r+");
  try {
    fs.writeSync(file, mark, 0, mark.length, anchor.length);
  } finally {
    fs.closeSync(file);
  }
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
  syncFolder(path);
  return to;
}

function untell(path: string, note: string, kept?: string): void {
  for (const name of namesIn(path))
    if (name.startsWith(note) && name.endsWith(TOLD) && name !== kept)
      fs.rmSync(join(path, name), { force: true });
}

export function syncFolder(path: string): void {
  if (process.platform !== "win32") sync(fs.openSync(path, "r"));
}

export function sync(file: number, text?: string): void {
  try {
    if (text) fs.writeFileSync(file, text);
    fs.fsyncSync(file);
  } finally {
    fs.closeSync(file);
  }
}
