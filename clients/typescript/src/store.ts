// The places where an account's receipt is saved. What is saved never doubts less than the app knows.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Settings } from "./options.js";
import type { Owner } from "./protocol/fleet.js";
import { join } from "./protocol/primitives.js";
import { decodeReceipt, encodeReceipt, hasReceiptsShape } from "./protocol/receipt.js";

/** It is `unmarked` if it is whole, and a later write has found no room for its own. */
export type Stored = { key: string; text: string; is: "whole" | "unmarked" | "damaged" };

/**
 * A set of receipts, of any accounts. So no process or tab overwrites another's: it removes only what it has read.
 * Nothing shows whose a damaged one is. So it stays, and each account takes it for its own once, and leaves a note.
 */
export type Store = {
  list(): Stored[];
  /** Gives its key. A brief form needs no room, but release 0.2.0 cannot read it. */
  add(receipt: string, mayBeBrief: boolean): string;
  /** It needs no room. Gives the key from then on. */
  unmark(key: string): string;
  remove(key: string): void;
  addNote(note: string): void;
  removeNote(note: string): void;
  hasNote(note: string): boolean;
};

/** No account can read this. */
export const DAMAGED = "damaged";
/** How a brief receipt's key ends. */
export const BRIEF = ".brief";
const [PREFIX, NOTED] = ["hushvault receipt ", "hushvault noted "];
const unmarked = (value: string) => `-${value.slice(1)}`;

export const hash = (...parts: (string | Uint8Array)[]): string => bytesToHex(sha256(join(...parts)));

/** A receipt is an item's key, and its hash the value. Release 0.2.0 left the value empty. */
export const storeIn = (storage: Storage): Store => ({
  list: () =>
    Array.from({ length: storage.length }, (_, at) => storage.key(at) ?? "")
      .filter((key) => key.startsWith(PREFIX))
      .map((key) => {
        const [text, value] = [key.slice(PREFIX.length), storage.getItem(key)];
        const checks = hasReceiptsShape(text) ? [hash(text), ""] : [];
        if (checks.includes(value ?? "")) return { key, text, is: "whole" };
        return { key, text, is: checks.map(unmarked).includes(value!) ? "unmarked" : "damaged" };
      }),
  add(receipt) {
    storage.setItem(PREFIX + receipt, hash(receipt));
    return PREFIX + receipt;
  },
  unmark(key) {
    const value = storage.getItem(key);
    if (value !== null) storage.setItem(key, unmarked(value));
    return key;
  },
  remove: (key) => storage.removeItem(key),
  addNote: (note) => storage.setItem(NOTED + note, ""),
  removeNote: (note) => storage.removeItem(NOTED + note),
  hasNote: (note) => storage.getItem(NOTED + note) !== null,
});

export class Places {
  /** The receipts in the store that the account's own stands for, by their keys. */
  #known = new Map<string, string>();
  /** To add once a receipt is saved that stands for the damaged ones too. */
  readonly #notes = new Set<string>();

  /** The account has an owner in each of its fleets. */
  constructor(
    private readonly owners: Owner[],
    private readonly store?: Store,
    private readonly onReceipt?: Settings["onReceipt"],
  ) {}

  get exist(): boolean {
    return Boolean(this.store ?? this.onReceipt);
  }

  /** Hands over what has appeared since the last look, and may be the account's. Gives false if it cannot look. */
  load(takeUp: (receipt: string) => void): boolean {
    return succeeds(() => {
      for (const { key, text, is } of this.store?.list() ?? []) {
        const receipt = this.#own(text, is === "whole");
        if (receipt) {
          if (this.#known.get(key) !== receipt) takeUp(receipt);
          this.#known.set(key, receipt);
        } else if (is === "damaged") {
          const notes = this.#notesOf(key);
          if (notes.some((it) => this.#notes.has(it) || this.store!.hasNote(it))) continue;
          takeUp(DAMAGED);
          for (const it of notes) this.#notes.add(it);
        }
      }
    });
  }

  async save(text: string): Promise<void> {
    this.#replace(text, false);
    await this.onReceipt?.(text);
  }

  /** If this fails the older receipt stays, which only doubts more. */
  tidy(text?: string): void {
    // Release 0.2.0 ignores a brief receipt, so none may replace one that it reads.
    const mayBeBrief = [...this.#known.keys()].every((key) => key.endsWith(BRIEF));
    if (this.#notes.size > 0 || [...this.#known.values()].join() !== (text ?? ""))
      succeeds(() => this.#replace(text, mayBeBrief));
  }

  #notesOf(key: string): string[] {
    return this.owners.map(({ fleet, account }) => hash(key, fleet, account));
  }

  /** The receipt as it is written today, if it is the account's. */
  #own(text: string, mayBeLatest: boolean): string | undefined {
    for (const owner of this.owners) {
      const it = decodeReceipt(text, owner);
      if (it) return encodeReceipt({ ...it, isLatest: it.isLatest && mayBeLatest }, owner);
    }
    return undefined;
  }

  /** The new receipt is in the store before any old one goes. */
  #replace(text: string | undefined, mayBeBrief: boolean): void {
    const { store } = this;
    if (!store) return;
    const known = new Map<string, string>();
    try {
      if (text) known.set(store.add(text, mayBeBrief), text);
    } catch (error) {
      // A receipt that could not be replaced is no longer that of the latest write.
      for (const [key, old] of this.#known)
        if (!succeeds(() => known.set(store.unmark(key), this.#own(old, false)!))) known.set(key, old);
      this.#known = known;
      throw error;
    }
    for (const it of this.#notes) if (succeeds(() => store.addNote(it))) this.#notes.delete(it);
    // A receipt with that key may have been damaged before, and may be again.
    for (const key of known.keys()) succeeds(() => this.#notesOf(key).forEach((it) => store.removeNote(it)));
    // One that will not go stays known. If it were read again, it would have every try refused.
    for (const [key, old] of this.#known)
      if (!known.has(key) && !succeeds(() => store.remove(key))) known.set(key, old);
    this.#known = known;
  }
}

function succeeds(work: () => void): boolean {
  try {
    work();
    return true;
  } catch {
    return false;
  }
}
