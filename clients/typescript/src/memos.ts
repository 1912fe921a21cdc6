// Memos, by which the fleet knows a typo that is typed again after a restart. docs/protocol.md gives their bytes.

import { equalBytes, numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { sealFinish } from "./protocol/envelope.js";
import type { Exchange } from "./protocol/exchange.js";
import type { Owner } from "./protocol/fleet.js";
import type { Link, Ticket } from "./protocol/messages.js";
import { join } from "./protocol/primitives.js";
import { hash, succeeds, type MemoStore } from "./store.js";

const MOST_MEMOS = 3;
const [STORED_AT, SEALED_AT, MEMO_BYTES] = [8, 40, 649];

const short = (bytes: Uint8Array) => hash(bytes).slice(0, 32);

/** If the store fails, a try goes ahead all the same. */
export class Memos {
  readonly #account: string;
  /** Those that earlier processes have left, the oldest first. */
  readonly #inherited: Uint8Array[] = [];
  #own: { share: Uint8Array; memo: Uint8Array }[] = [];
  /** They stay in the store until the person has seen the result. */
  readonly #settled: Uint8Array[] = [];
  /** A try of this account may be counted under an inherited one. */
  #mayBeUsed = false;
  /** A box could not read a try that came with memos. */
  areUnknown = false;

  constructor(
    { fleet, account }: Owner,
    private readonly store?: MemoStore,
  ) {
    this.#account = short(join(fleet, account));
  }

  /** Only as the account is made. One that appears later may be of a try that is under way. */
  inherit(): void {
    for (const name of this.#listed)
      succeeds(() => {
        const memo = this.store!.read(name);
        if (name === this.#nameOf(memo) && memo.length === MEMO_BYTES) this.#inherited.push(memo);
        else this.store!.remove(name);
      });
    this.#inherited.sort((a, b) => (bytesToHex(a) < bytesToHex(b) ? -1 : 1));
    this.#remove(this.#inherited.splice(0, this.#inherited.length - MOST_MEMOS));
  }

  /** Before a try first leaves for a record. It must not have been counted on an earlier one, whose verdict may differ. */
  note(exchange: Exchange, ticket: Ticket, date: number): void {
    if (!this.store) return;
    const [stored, { share }] = [randomBytes(32), exchange];
    const sealed = sealFinish(ticket, { kind: "memo", share, offset: exchange.offsetFrom(stored) });
    const memo = join(numberToBytesBE(date, STORED_AT), stored, sealed.bytes);
    succeeds(() => this.store!.add(this.#nameOf(memo), memo));
    this.#own.push({ share, memo });
  }

  get areSent(): boolean {
    return this.#inherited.length > 0 && !this.areUnknown;
  }

  linksFor(exchange: Exchange): Link[] {
    return (this.areSent ? this.#inherited : []).map((it) => ({
      memo: it.subarray(SEALED_AT),
      offset: exchange.offsetFrom(it.subarray(STORED_AT, SEALED_AT)),
    }));
  }

  /** The person is hearing the verdict on that earlier try. It still goes with this process's tries, as a known typo. */
  settleInherited(place: number): void {
    this.#mayBeUsed = true;
    this.#settled.push(...this.#inherited.slice(place, place + 1));
  }

  settle(share?: Uint8Array): void {
    const settled = this.#own.filter((it) => share && equalBytes(it.share, share));
    this.#own = this.#own.filter((it) => !settled.includes(it));
    this.#settled.push(...settled.map((it) => it.memo));
  }

  acknowledge(): void {
    this.#remove(this.#settled.splice(0));
  }

  /** The person has the key, or the record is gone. Inherited ones stay in memory if a known typo may be counted under one. */
  clear(): void {
    this.acknowledge();
    // One of its own is of the try that has just ended, and any other of one in doubt.
    this.#mayBeUsed ||= this.#own.length > 1;
    if (!this.#mayBeUsed) this.#inherited.length = 0;
    this.#remove(this.#own.splice(0).map((it) => it.memo));
    for (const name of this.#listed) succeeds(() => this.store!.remove(name));
  }

  get #listed(): string[] {
    return this.store?.listed.filter((name) => name.startsWith(this.#account)) ?? [];
  }

  #nameOf(memo: Uint8Array): string {
    return `${this.#account}-${short(memo)}.memo`;
  }

  #remove(memos: Uint8Array[]): void {
    for (const memo of memos) succeeds(() => this.store?.remove(this.#nameOf(memo)));
  }
}
