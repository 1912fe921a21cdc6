// All that a `Backup` stores, as one item of JSON. Every library writes the same: see docs/protocol.md.

import { inTurn } from "#platform";
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Present } from "../account.js";
import { isValidCost } from "../protocol/fleet.js";
import { markOfCopy } from "../protocol/marks.js";
import { hash } from "../store.js";
import type { Check } from "./check.js";
import type { SecureStore } from "./options.js";
import { Halt } from "./results.js";

const FORMAT = 1;
/** No record has this version. It marks one that went although this device did not turn it off. */
export const GONE = 0;

export type Write = "password" | "erasure";

/** The record that this device has last seen to hold this key. */
export type Confirmed = {
  key: string;
  fleet: string;
  version: number;
  record?: string | null;
  /** Of that record's password. */
  check: Check | null;
  /** What this device has parked in the successor, with the same key and password. */
  copy?: string | null;
};

export const confirmedAt = (
  key: string,
  { fleet, version, marks }: Present,
  check: Check | null,
): Confirmed => ({
  key,
  fleet,
  version,
  record: marks?.record ?? null,
  check,
  copy: null,
});

/** Whether nothing shows that to be another record. */
export const mayBe = (it: Confirmed, { fleet, version, marks }: Present): boolean =>
  it.fleet === fleet && it.version === version && (!it.record || !marks || it.record === marks.record);

export const hasMovedTo = ({ copy }: Confirmed, { marks }: Present): boolean =>
  !!copy && markOfCopy(hexToBytes(copy)) === marks?.record;

export type State = {
  format: typeof FORMAT;
  /** Every earlier one is known to be locked. */
  generation: number;
  /** Every key that this device has held, the latest first. None is ever removed. */
  keys: string[];
  confirmed: Confirmed | null;
  /** A write that may have left, and whose result is not stored. */
  unfinished: Write | null;
  /** By it the fleet knows a typo that this device has tried before. It is made once, and is no secret. */
  anchor: string | null;
  /** The backup that an unfinished `startOver` may destroy. */
  given_up?: Seen | null;
  /** A try has been refused for text that a keyboard may have changed, and no key has come since. */
  warned?: boolean;
};

/** A backup as this device found it. With no `version`, only the generation is known. */
export type Seen = {
  generation: number;
  version: number | null;
  /** A move or a rollback can give that version to another record. */
  record?: string | null;
};

export const covers = (it: Seen, now: Seen): boolean =>
  it.generation === now.generation &&
  (it.version ?? now.version) === now.version &&
  (!it.record || it.record === now.record);

export const keeping = ({ keys }: State, key: string): Partial<State> => ({
  keys: [key, ...keys.filter((it) => it !== key)],
});

export const confirming = (state: State, confirmed: Confirmed): Partial<State> => ({
  ...keeping(state, confirmed.key),
  confirmed,
  given_up: null,
  warned: false,
});

/** The vault has no record. The keys stay, and so does the doubt about an enrollment, which may yet arrive. */
export const withNoRecord = ({ confirmed, unfinished }: State): Partial<State> =>
  unfinished === "erasure"
    ? { confirmed: null, unfinished: null }
    : { confirmed: confirmed && { ...confirmed, version: GONE, check: null, copy: null } };

/** One name's item in the store. */
export class Item {
  readonly #name: string;

  constructor(
    private readonly store: SecureStore,
    name: string,
  ) {
    this.#name = `hushvault.backup.${hash(name)}`;
  }

  /** No other `Backup` makes a call on this item meanwhile. `until` ends the wait for one that does. */
  async inTurn<T>(until: AbortSignal, work: () => Promise<T>): Promise<T> {
    let hasBegun = false;
    try {
      return await inTurn(this.#name, this.store.lockFolder, until, () => ((hasBegun = true), work()));
    } catch (error) {
      throw hasBegun ? error : until.aborted ? new Halt("busy") : new Halt("not_saved", error);
    }
  }

  async load(): Promise<State> {
    const text = await ofTheStore(() => this.store.getItem(this.#name));
    if (text === null || text === undefined)
      return { format: FORMAT, generation: 0, keys: [], confirmed: null, unfinished: null, anchor: null };
    try {
      const state = JSON.parse(text) as State;
      if (isSound(state)) return state;
    } catch {
      // It is no JSON, or lacks a field.
    }
    throw new Halt("unreadable_store");
  }

  /** It reads the item anew, so that it keeps what another `Backup` has stored meanwhile. */
  async update(change: (state: State) => Partial<State>): Promise<State> {
    const stored = await this.load();
    const state = { ...stored, ...change(stored) };
    await ofTheStore(() => this.store.setItem(this.#name, JSON.stringify(state)));
    return state;
  }
}

async function ofTheStore<T>(work: () => T | Promise<T>): Promise<T> {
  try {
    return await work();
  } catch (error) {
    throw new Halt("not_saved", error);
  }
}

const isHex = (it: unknown) => typeof it === "string" && /^[0-9a-f]{64}$/.test(it);
const isNameOrNone = (it: unknown) =>
  (it ?? null) === null || (typeof it === "string" && /^[0-9a-f]{32}$/.test(it));
const isCount = (it: number) => Number.isSafeInteger(it) && it >= 0;

function isSound({
  format,
  generation,
  keys,
  confirmed: it,
  unfinished,
  anchor,
  given_up,
  warned,
}: State): boolean {
  const isCheck = (check: Check | null) =>
    check === null ||
    ([check.salt, check.hash].every(isHex) && isValidCost(check.cost) && typeof check.folded === "boolean");
  return (
    format === FORMAT &&
    isCount(generation) &&
    keys.every(isHex) &&
    (!given_up || [given_up.generation, given_up.version ?? 0].every(isCount)) &&
    isNameOrNone(given_up?.record) &&
    typeof (warned ?? false) === "boolean" &&
    (anchor === null || isHex(anchor)) &&
    [null, "password", "erasure"].includes(unfinished) &&
    (it === null ||
      ([it.key, it.fleet].every(isHex) &&
        isCount(it.version) &&
        [it.record, it.copy].every(isNameOrNone) &&
        isCheck(it.check)))
  );
}
