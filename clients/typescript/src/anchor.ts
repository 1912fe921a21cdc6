// The anchor, by which the fleet knows a typo that is typed again before the person has seen a verdict. A store has its
// 32 bytes, and then 8 that mark the latest try to have read it.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Owner } from "./protocol/fleet.js";
import { hash, succeeds, type AnchorStore } from "./store.js";

const [ANCHOR_BYTES, MARK_BYTES] = [32, 8];

/** By its name, how to release each anchor whose verdict one client has given to the app, and that is unacknowledged. */
export type Verdicts = Map<string, () => void>;

/** For each client, the anchors that have gone out as zeros, since they could not be stored. */
const UNSTORED = new WeakMap<Verdicts, Set<string>>();

export class Anchor {
  /** If it is set, every try goes with this, and nothing is stored. */
  lasting?: Uint8Array;
  readonly #name: string;
  /** Of this account's latest try. It is empty if it could not be written. */
  #mark?: string;
  #release?: () => void;
  readonly #unstored: Set<string>;

  constructor(
    { fleet, account }: Owner,
    private readonly verdicts: Verdicts,
    private readonly store?: AnchorStore,
    /** The app has named no place, so it may never acknowledge. The anchor lasts only until a verdict comes. */
    private readonly isBrief = false,
  ) {
    this.#name = hash(fleet, account);
    UNSTORED.set(verdicts, (this.#unstored = UNSTORED.get(verdicts) ?? new Set()));
  }

  /** For a try that is about to leave. It makes one if there is none, and gives zeros if it cannot. */
  get(): Uint8Array | undefined {
    if (this.lasting || !this.store) return this.lasting;
    // The app has outlived that verdict, so this is as good as the next call of the account that gave it.
    this.verdicts.get(this.#name)?.();
    const mark = randomBytes(MARK_BYTES);
    const anchor = this.#unstored.has(this.#name) ? new Uint8Array(ANCHOR_BYTES) : randomBytes(ANCHOR_BYTES);
    const isMarked = succeeds(() => this.store!.use(this.#name, anchor, mark));
    const stored = this.#read();
    // That place may never be writable, and with zeros one wrong password would never lock an account.
    if (!stored && this.isBrief) return undefined;
    if (!stored) this.#unstored.add(this.#name);
    this.#mark = isMarked && stored ? bytesToHex(mark) : "";
    return stored?.subarray(0, ANCHOR_BYTES) ?? new Uint8Array(ANCHOR_BYTES);
  }

  /** The app is about to hear whether that try's password was right. */
  noteVerdict(): void {
    const mark = this.#mark;
    if (mark === undefined) return;
    const release = () => {
      this.verdicts.delete(this.#name);
      const latest = this.#read()?.subarray(ANCHOR_BYTES, ANCHOR_BYTES + MARK_BYTES);
      // It stays if another's try has had it since.
      if (!mark || (latest && mark === bytesToHex(latest))) this.remove();
    };
    this.verdicts.set(this.#name, release);
    [this.#mark, this.#release] = [undefined, release];
    if (this.isBrief) release();
  }

  acknowledge(): void {
    if (this.verdicts.get(this.#name) === this.#release) this.#release?.();
  }

  remove(): void {
    this.#unstored.delete(this.#name);
    succeeds(() => this.store?.remove(this.#name));
  }

  #read(): Uint8Array | undefined {
    let stored: Uint8Array = new Uint8Array();
    succeeds(() => (stored = this.store!.read(this.#name)));
    return stored.length < ANCHOR_BYTES ? undefined : stored;
  }
}
