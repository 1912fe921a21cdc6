// An account's bookmark, and the places where its receipt is saved. What is saved never doubts less than the app knows.

import { hasOthers, merged, names, type Bookmark } from "./bookmark.js";
import type { Call } from "./call.js";
import type { Settings } from "./options.js";
import type { Owner } from "./protocol/fleet.js";
import { decodeReceipt, encodeReceipt } from "./protocol/receipt.js";

/** A set of receipts, of any accounts. So no process or tab overwrites another's: it removes only what it has read. */
export type Store = { list(): string[]; add(receipt: string): void; remove(receipt: string): void };

const PREFIX = "hushvault receipt ";

export const storeIn = (storage: Storage): Store => ({
  list: () =>
    Array.from({ length: storage.length }, (_, at) => storage.key(at)?.split(PREFIX)[1] ?? []).flat(),
  add: (receipt) => storage.setItem(PREFIX + receipt, ""),
  remove: (receipt) => storage.removeItem(PREFIX + receipt),
});

/** Stands for a stored receipt that cannot be read, which may have been any write's. */
const DAMAGED: Bookmark = {
  kind: "reset",
  name: new Uint8Array(16),
  floor: 0,
  first: 0,
  last: 0,
  date: 0,
  earlier: [],
  hasUnnamed: true,
  isLatest: false,
};

export class Receipts {
  bookmark?: Bookmark;
  /** The receipts in the store that the bookmark stands for. */
  #known = new Set<string>();

  constructor(
    private readonly owner: Owner,
    private readonly settings: Settings,
    private readonly store?: Store,
  ) {
    const stored = settings.storedReceipt?.trim();
    if (stored) this.bookmark = decodeReceipt(stored, owner) ?? DAMAGED;
    this.load();
  }

  get text(): string | undefined {
    return this.bookmark && encodeReceipt(this.bookmark, this.owner);
  }

  get haveAPlace(): boolean {
    return Boolean(this.store ?? this.settings.onReceipt);
  }

  /** Takes in what has appeared in the store since the last look. Gives false if the store cannot be read. */
  load(): boolean {
    return succeeds(() => {
      for (const text of this.store?.list() ?? []) {
        const stored = !this.#known.has(text) && decodeReceipt(text, this.owner);
        if (!stored) continue;
        this.bookmark = merged(this.bookmark, stored);
        this.#known.add(text);
      }
    });
  }

  /** Makes this the bookmark once it is saved, or else throws a `Stop`. */
  async save(bookmark: Bookmark, call: Call): Promise<void> {
    const text = encodeReceipt(bookmark, this.owner);
    const saving = async () => {
      this.#replace(text);
      await this.settings.onReceipt?.(text);
    };
    // It begins even in a call that has been cancelled.
    const saved = saving().catch(() => call.end("not_saved"));
    await call.waitFor("not_saved", () => saved);
    call.signal.throwIfAborted();
    this.bookmark = bookmark;
  }

  /** The app has acted on every result so far. If this fails the older receipt stays, which only doubts more. */
  acknowledge(): void {
    const { text } = this;
    if (!text || !this.#known.has(text)) succeeds(() => this.#replace(text));
  }

  /** The app is being told that the record of this version may be any of its writes'. */
  tell(version: number): void {
    const it = this.bookmark;
    this.bookmark = it && version <= it.last ? { ...it, floor: version } : undefined;
  }

  /** That write has no more effect. Earlier ones may still be in doubt. */
  strike(name?: Uint8Array): void {
    const it = this.bookmark;
    if (it && names(it, name)) this.bookmark = hasOthers(it) ? { ...it, isLatest: false } : undefined;
  }

  /** That write had not taken effect by this version. If it never can, a long trace need not ask about it again. */
  forgetIfDead(name: Uint8Array, present: number): void {
    const it = this.bookmark!;
    const earlier = it.earlier.filter((write) => !names(write, name) || write.last >= present);
    // The app must hear that the record has moved, which a write that may yet arrive would hide.
    const hasUnnamed = it.hasUnnamed || (earlier.length < it.earlier.length && it.last >= present);
    this.bookmark = { ...it, earlier, hasUnnamed };
  }

  /** The bookmark, unless it stands for that write alone. */
  besides(name?: Uint8Array): Bookmark | undefined {
    const it = this.bookmark;
    return it && (hasOthers(it) || !names(it, name)) ? it : undefined;
  }

  /** The new receipt is in the store before any old one goes. */
  #replace(text?: string): void {
    if (text) this.store?.add(text);
    const old = [...this.#known].filter((it) => it !== text);
    this.#known = new Set(text ? [text] : []);
    // One that will not go stays known. If it were read again, it would have every try refused.
    for (const it of old) if (!succeeds(() => this.store?.remove(it))) this.#known.add(it);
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
