// The places where an account's receipt is saved. What is saved never doubts less than the app knows.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { ANY_WRITES, type Bookmark } from "./bookmark.js";
import type { Settings } from "./options.js";
import type { Owner } from "./protocol/fleet.js";
import { join } from "./protocol/primitives.js";
import { decodeReceipt, encodeReceipt, hasReceiptsShape } from "./protocol/receipt.js";

export type Stored = {
  key: string;
  text: string;
  isDamaged: boolean;
  /** It shows the account's name, in whichever fleet. Those of 0.3.0 and before have none. */
  mark?: string;
  /** The floor that was told of it under this note. */
  told: (note: string) => number | undefined;
};

/**
 * A set of receipts, of any accounts. So no process or tab overwrites another's: it removes only what it has read.
 * Nothing shows whose a damaged one is. So it stays, and each account takes it for its own once, and leaves a note.
 * A whole receipt that it cannot check is foreign, unless it has another name's mark. That counts as damaged too if the
 * account has moved, since it may have come from that receipt's fleet.
 */
export type Store = Partial<Lagging> & {
  list(): Stored[];
  /** Gives its key. */
  add(receipt: string, mark: string): string;
  /**
   * Keeps the floor of a receipt that should have replaced this one, and found no room. This one would have the person
   * warned again, and might pass for the latest write's. It needs no room, and gives the key from then on.
   */
  tell(key: string, note: string, floor: number): string;
  /** Drops the floors under this note, if they would outlast their receipt. */
  untell?(note: string): void;
  remove(key: string): void;
  addNote: (note: string) => void;
  removeNote: (note: string) => void;
  hasNote(note: string): boolean;
  anchors: AnchorStore;
};

/** For a store whose disk cannot be reached at once. */
type Lagging = {
  /** Reads the disk, for the next `list`. */
  fetch: () => Promise<void>;
  /** Settles once all changes so far are on the disk. */
  flush: () => Promise<void>;
};

export type Items = Pick<Storage, "getItem" | "setItem" | "removeItem"> &
  Partial<Lagging> & { keys(): string[] };

export const itemsOf = (storage: Storage): Items => ({
  keys: () => Array.from({ length: storage.length }, (_, at) => storage.key(at) ?? ""),
  getItem: (key) => storage.getItem(key),
  setItem: (key, value) => storage.setItem(key, value),
  removeItem: (key) => storage.removeItem(key),
});

export type AnchorStore = {
  /** Stores this anchor unless there is one, and then the mark. */
  use(name: string, anchor: Uint8Array, mark: Uint8Array): void;
  read(name: string): Uint8Array;
  remove(name: string): void;
};

/** No account can read this. */
export const DAMAGED = "damaged";
export const MARK_DIGITS = 16;
const ANCHOR = "hushvault anchor ";
const [PREFIX, NOTED, FLOOR] = ["hushvault receipt ", "hushvault noted ", "hushvault floor "];
/** A note's start and a floor, in place of the start of an item's value. */
const TOLD = /^-([0-9a-f]{8})([0-9a-f]{4})/;

export const hash = (...parts: (string | Uint8Array)[]): string => bytesToHex(sha256(join(...parts)));

/**
 * A receipt is an item's key, and its hash and mark the value. Release 0.2.0 left the value empty, so there a floor may
 * find no room, and goes to the `spare` storage.
 */
export const storeIn = (storage: Items, spare?: () => Storage | undefined): Store => ({
  fetch: storage.fetch,
  flush: storage.flush,
  list() {
    const keys = storage.keys();
    const under = (prefix: string) => keys.filter((it) => it.startsWith(prefix));
    return under(PREFIX).map((key) => {
      const [text, value = "", mark] = [key.slice(PREFIX.length), ...(storage.getItem(key) ?? "").split(".")];
      const [start = "", by, floor] = TOLD.exec(value) ?? [];
      const isWhole =
        hasReceiptsShape(text) && [start, start + hash(text).slice(start.length)].includes(value);
      const told = (note: string) => {
        let digits = by && note.startsWith(by) ? floor : undefined;
        succeeds(() => (digits ??= spare?.()?.getItem(FLOOR + note) ?? undefined));
        return digits ? parseInt(digits, 16) : undefined;
      };
      return { key, text, isDamaged: !isWhole, mark, told };
    });
  },
  add(receipt, mark) {
    storage.setItem(PREFIX + receipt, `${hash(receipt)}.${mark}`);
    return PREFIX + receipt;
  },
  tell(key, note, floor) {
    const [value, start] = [
      storage.getItem(key),
      `-${note.slice(0, 8)}${floor.toString(16).padStart(4, "0")}`,
    ];
    try {
      if (value !== null) storage.setItem(key, start + value.slice(start.length));
    } catch (error) {
      const other = spare?.();
      if (!other) throw error;
      other.setItem(FLOOR + note, floor.toString(16));
    }
    return key;
  },
  untell: (note) => void succeeds(() => spare?.()?.removeItem(FLOOR + note)),
  remove: (key) => storage.removeItem(key),
  anchors: {
    use(name, anchor, mark) {
      const stored = storage.getItem(ANCHOR + name)?.slice(0, 2 * anchor.length);
      storage.setItem(ANCHOR + name, (stored ?? bytesToHex(anchor)) + bytesToHex(mark));
    },
    read: (name) => hexToBytes(storage.getItem(ANCHOR + name) ?? ""),
    remove: (name) => storage.removeItem(ANCHOR + name),
  },
  addNote: (note) => storage.setItem(NOTED + note, ""),
  removeNote: (note) => storage.removeItem(NOTED + note),
  hasNote: (note) => storage.getItem(NOTED + note) !== null,
});

/** By account, the end of the latest `onReceipt` that has not ended. */
export type Saves = Map<string, Promise<unknown>>;

/** A call may give up on a save that stalls. If a later one did not wait for that, the older receipt could be stored last. */
export const inTurn = (saves: Saves, name: string, onReceipt: Settings["onReceipt"]): Settings["onReceipt"] =>
  onReceipt &&
  ((receipt) => {
    const saved = saves.get(name)?.then(() => onReceipt(receipt)) ?? onReceipt(receipt);
    const ended: Promise<unknown> = Promise.allSettled([saved]).then(
      () => saves.get(name) === ended && saves.delete(name),
    );
    saves.set(name, ended);
    return saved;
  });

export class Places {
  /** The call under way: its latest receipt, and whether a later write has been turned down, so that none is the latest's. */
  call?: { receipt?: string; hasTurnedDown?: true };
  /** The receipts in the store that the account's own stands for, by their keys. */
  #known = new Map<string, string>();
  /** The keys to note once a receipt is saved that stands for them too. */
  readonly #damaged = new Set<string>();
  /** Their keys, as of the last look. They count once the account is known to have moved. */
  #foreign: string[] = [];
  #hasMoved = false;
  /** A known one has no mark, and so other accounts would take it for theirs. */
  #lacksAMark = false;

  /** The account has an owner in each of its fleets, the newest first. */
  constructor(
    private readonly owners: Owner[],
    readonly store?: Store,
    private readonly onReceipt?: Settings["onReceipt"],
  ) {}

  get exist(): boolean {
    return Boolean(this.store ?? this.onReceipt);
  }

  /** Hands over what has appeared since the last look, and may be the account's. Gives false if it cannot look. */
  load(takeUp: (receipt: string) => void): boolean {
    this.#foreign = [];
    return succeeds(() => {
      for (const stored of this.store?.list() ?? []) {
        const [{ key }, receipt] = [stored, this.#read(stored)];
        if (this.#parse(stored.text)) {
          if (this.#known.get(key) !== receipt) takeUp(receipt);
          this.#lacksAMark ||= !this.#known.has(key) && !stored.mark;
          this.#known.set(key, receipt);
        } else if (!this.#isAStrangers(stored) && !this.#damaged.has(key)) {
          if (this.#notesOf(key).some((it) => this.store!.hasNote(it))) continue;
          if (stored.isDamaged || this.#hasMoved) {
            takeUp(receipt);
            this.#damaged.add(key);
          } else this.#foreign.push(key);
        }
      }
    });
  }

  get hasForeign(): boolean {
    return this.#foreign.length > 0;
  }

  /** If the account has moved, the next look hands the foreign receipts over. If not, they are never its own. */
  settleForeign(hasMoved: boolean): void {
    this.#hasMoved = hasMoved;
    for (const key of hasMoved ? [] : this.#foreign)
      succeeds(() => this.#notesOf(key).forEach(this.store!.addNote));
  }

  async save(text: string): Promise<void> {
    if (this.call) this.call.receipt = text;
    if (this.call?.hasTurnedDown) text = withFloor(text, this.#parse(text)![1], 0);
    this.#replace(text);
    if (this.store?.flush) await this.store.flush();
    await this.onReceipt?.(text);
  }

  /** If this fails the older receipt stays, which only doubts more. */
  tidy(text?: string): void {
    if (this.#damaged.size > 0 || this.#lacksAMark || [...this.#known.values()].join() !== (text ?? ""))
      succeeds(() => this.#replace(text));
  }

  #notesOf(key: string): string[] {
    return this.owners.map((owner) => noteOf(key, owner));
  }

  #markOf(text: string): string {
    return hash(hash(text), this.owners[0]!.account).slice(0, MARK_DIGITS);
  }

  #isAStrangers({ text, isDamaged, mark }: Stored): boolean {
    return !isDamaged && mark !== undefined && mark !== this.#markOf(text);
  }

  #parse(text: string): [Bookmark, Owner] | undefined {
    const owner = this.owners.find((it) => decodeReceipt(text, it));
    return owner && [decodeReceipt(text, owner)!, owner];
  }

  /** What it stands for if it is the account's, as that is written today. */
  #read({ key, text, isDamaged, told }: Stored): string {
    for (const owner of this.owners) {
      const floor = told(noteOf(key, owner));
      if (floor !== undefined) return withFloor(text, owner, floor);
    }
    const [it, owner] = this.#parse(text) ?? [];
    return it ? encodeReceipt({ ...it, isLatest: it.isLatest && !isDamaged }, owner!) : DAMAGED;
  }

  /** The new receipt is in the store before any old one goes. */
  #replace(text?: string): void {
    const { store } = this;
    if (!store) return;
    const known = new Map<string, string>();
    this.#lacksAMark = false;
    try {
      if (text) known.set(store.add(text, this.#markOf(text)), text);
    } catch (error) {
      this.#tell(store, ...this.#parse(text!)!);
      throw error;
    }
    const close = (key: string, work: (note: string) => void) =>
      succeeds(() => this.#notesOf(key).forEach((note) => (work(note), store.untell?.(note))));
    for (const key of this.#damaged) if (close(key, store.addNote)) this.#damaged.delete(key);
    // A receipt with that key may have been damaged before, and may be again.
    for (const key of known.keys()) close(key, store.removeNote);
    // One that will not go stays known. If it were read again, it would have every try refused.
    for (const [key, old] of this.#known)
      if (!known.has(key) && !close(key, () => store.remove(key))) known.set(key, old);
    this.#known = known;
  }

  /** This receipt has found no room, so its floor is told of each that it should have replaced. */
  #tell(store: Store, { floor }: Bookmark, owner: Owner): void {
    const tell = (key: string) => {
      const later = store.tell(key, noteOf(key, owner), floor);
      for (const it of this.owners) if (it !== owner) store.untell?.(noteOf(key, it));
      return later;
    };
    const known = new Map<string, string>();
    for (const [key, old] of this.#known)
      if (!succeeds(() => known.set(tell(key), withFloor(old, owner, floor)))) known.set(key, old);
    this.#known = known;
    for (const key of this.#damaged) succeeds(() => tell(key));
  }
}

/** Names one account's notes on one receipt, which it goes on doing if its file is renamed. */
const noteOf = (key: string, { fleet, account }: Owner) =>
  hash(key.replace(/\..*/, ".receipt"), fleet, account);

/** One fleet knows nothing of another's writes. */
function withFloor(text: string, owner: Owner, floor: number): string {
  const it = decodeReceipt(text, owner) ?? ANY_WRITES;
  return encodeReceipt({ ...it, floor: Math.max(it.floor, floor), isLatest: false }, owner);
}

export function succeeds(work: () => void): boolean {
  try {
    work();
    return true;
  } catch {
    return false;
  }
}
