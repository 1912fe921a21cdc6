// The library's items of `localStorage`, with a copy of each in IndexedDB.
//
// A browser writes `localStorage` to the disk up to a minute late, so a crash loses it. IndexedDB can be waited for, but
// cannot be read at once, as a new account's `receipt` must be. So each change goes to both, and an item counts while
// either has it. A crash can thus bring back a receipt that was settled, which refuses one try.

import { itemsOf, succeeds, type Items } from "../store.js";

const [DATABASE, TABLE, OURS] = ["hushvault", "items", "hushvault "];
/** Before a key whose copy is out of date. A page may be left before its transaction ends, and the next then makes it. */
const CHANGED = "hushvault-changed ";

/** The page's transactions take turns, so that a new account reads what an earlier one has changed. */
let last: Promise<unknown> = Promise.resolve();

function inTurn(work: () => Promise<void>): Promise<void> {
  const done = last.then(work);
  last = done.catch(() => {});
  return done;
}

export function durable(storage: Storage): Items | undefined {
  try {
    if (storage !== localStorage || !indexedDB) return undefined;
  } catch {
    return undefined; // The page may use neither.
  }
  const local = itemsOf(storage);
  /** As of the last `fetch`, with the changes since. */
  let copies = new Map<string, string>();
  /** What `localStorage` had then. If it has something else now, another account or tab has changed that item. */
  let seen = new Map<string, string | null>();
  /** Those that are not on the disk yet. They go in one transaction, so no receipt goes before its successor is there. */
  const changes = new Map<string, string | null>();

  async function write(): Promise<void> {
    const batch = [...changes];
    if (batch.length === 0) return;
    await transact("readwrite", (table) => {
      for (const [key, value] of batch) value === null ? table.delete(key) : table.put(value, key);
    });
    for (const [key, value] of batch) {
      value === null ? copies.delete(key) : copies.set(key, value);
      if (changes.get(key) === value && changes.delete(key)) local.removeItem(CHANGED + key);
    }
  }

  async function read(): Promise<void> {
    const before = new Map(local.keys().map((key) => [key, local.getItem(key)]));
    const [keys, values] = await transact("readonly", (it) => [it.getAllKeys(), it.getAll()] as const);
    copies = new Map(keys.result.map((key, at) => [key as string, String(values.result[at])]));
    seen = before;
    for (const found of [...before.keys(), ...local.keys()]) {
      const key = found.startsWith(CHANGED) ? found.slice(CHANGED.length) : found;
      // Release 0.3.0 made no copies.
      if (key.startsWith(OURS) && (key !== found || !copies.has(key))) changes.set(key, local.getItem(key));
    }
    await write().catch(() => {});
  }

  function change(key: string, value: string | null): void {
    changes.set(key, value);
    seen.set(key, value);
    succeeds(() => local.setItem(CHANGED + key, ""));
    inTurn(write).catch(() => {}); // The next write tries again.
  }

  function getItem(key: string): string | null {
    const now = local.getItem(key);
    if (now !== (seen.get(key) ?? null)) return now;
    return changes.has(key) ? changes.get(key)! : (copies.get(key) ?? now);
  }

  return {
    keys: () => [...new Set([...local.keys(), ...copies.keys()])].filter((it) => getItem(it) !== null),
    getItem,
    setItem: (key, value) => (local.setItem(key, value), change(key, value)),
    removeItem: (key) => (local.removeItem(key), change(key, null)),
    fetch: () => inTurn(read),
    flush: () => inTurn(write),
  };
}

/** Settles once the transaction is on the disk. The database is open no longer, so that it can be cleared or upgraded. */
export async function transact<T>(
  mode: IDBTransactionMode,
  work: (table: IDBObjectStore) => T,
  name = DATABASE,
): Promise<T> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open(name, 1);
    opening.onupgradeneeded = () => opening.result.createObjectStore(TABLE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(opening.error!);
  });
  return new Promise<T>((resolve, reject) => {
    const transaction = database.transaction(TABLE, mode, { durability: "strict" });
    const result = work(transaction.objectStore(TABLE));
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error ?? new Error("the transaction was aborted"));
  }).finally(() => database.close());
}
