// A `Backup`'s way to the vault: credentials, the generation, the fleet's file, and a first look at the account.

import { bytesToHex, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import { ANCHOR_AT, BadAccount, PRESENT, type Account, type Present } from "../account.js";
import type { Client } from "../client.js";
import { nameOf } from "../generations.js";
import { withDefaults, type CallOptions } from "../options.js";
import type { Outcome } from "../outcome.js";
import { clock, onAbort, type Platform } from "../platform/platform.js";
import type { Fleet } from "../protocol/fleet.js";
import { join } from "../protocol/primitives.js";
import type { BackupOptions, Grant, Need } from "./options.js";
import { Halt, setbackIn } from "./results.js";
import { GONE, Item, withNoRecord, type Seen, type State, type Write } from "./state.js";

const REFRESH_AFTER_MS = 24 * 3_600_000;

/** What the client has at the moment. A later fleet file replaces both. */
export type Edition = { fleet: Fleet; platform: Platform };

/** One call's name, credentials and signal, and what was stored when it began. */
export type Visit = CallOptions & { name: string; credentials: string; state: State };

/** The account, at a moment after the call began. With no record it has no count. */
export type Sight = Present & { guessesLeft?: number };

/** An account, with the receipt of its latest write, and the look that a restore may go on from. */
export type Screen = {
  name: string;
  account: Account;
  receipt: string;
  ready?: { since: number; sight: Sight };
};

export class Door {
  /**
   * Kept until a call succeeds. Its account has the work on what was typed, and recognises a password that is typed
   * again, which is then no second guess.
   */
  screen?: Screen;
  /** At the latest look. */
  seen?: Seen;
  readonly item: Item;
  #refreshedAt = -Infinity;

  constructor(
    private readonly client: Client,
    readonly edition: () => Edition,
    private readonly name: string,
    readonly options: BackupOptions,
  ) {
    this.item = new Item(options.store, name);
  }

  /** It waits for another process's or tab's call until the deadline, or the signal. */
  async inTurn<T>(work: () => Promise<T>, { signal }: CallOptions = {}): Promise<T> {
    const wait = new AbortController();
    const giveUp = () => wait.abort();
    const cancel = clock.after(withDefaults(this.options).deadlineMs, giveUp);
    onAbort(signal, giveUp, wait.signal);
    return this.item.inTurn(wait.signal, work).finally(() => (cancel(), giveUp()));
  }

  async visit(need: Need, { signal }: CallOptions = {}): Promise<Visit> {
    let state = await this.item.load();
    if (!state.anchor)
      state = await this.item.update((it) => ({ anchor: it.anchor ?? bytesToHex(randomBytes(32)) }));
    await this.#keepTheFileCurrent();
    const { credentials, generation = 0, earlier = [] } = await this.#grant(need);
    if (generation < state.generation) throw new Halt("bad_generation");
    // For generation 0 this sends nothing, and checks the name.
    if (generation === 0 || generation !== state.generation) {
      const named = await this.client.nameInGeneration(this.name, generation, earlier, {
        ...this.options,
        signal,
      });
      if (named.result !== "confirmed") throw new Halt(named);
    }
    if (generation > state.generation)
      state = await this.item.update((it) => ({ ...withNoRecord(it), generation, unfinished: null }));
    return { name: nameOf(this.name, generation), credentials, state, signal };
  }

  /** It saves no receipt, since the state's `unfinished` doubts all that one would. */
  account({ name, credentials, state }: Visit): Screen {
    const onReceipt = (it: string) => void (screen.receipt = it);
    const account = unlessBad(() => this.client.account(name, credentials, { ...this.options, onReceipt }));
    account[ANCHOR_AT](hexToBytes(state.anchor!));
    const screen: Screen = { name, account, receipt: "" };
    return screen;
  }

  async openTheScreen(visit: Visit): Promise<{ account: Account; sight: Sight }> {
    const screen = (this.screen = this.screen?.name === visit.name ? this.screen : this.account(visit));
    screen.ready = undefined;
    unlessBad(() => screen.account.renew(visit.credentials));
    const sight = await this.look(screen.account, visit);
    if (sight.guessesLeft !== undefined) screen.ready = { since: Date.now(), sight };
    return { account: screen.account, sight };
  }

  async failedWrite(outcome: Outcome, earlier: Write | null): Promise<Halt> {
    // If this is not saved, the note stays, which only doubts more.
    if (outcome.result !== "unknown")
      await this.item.update(() => ({ unfinished: earlier })).catch(setbackIn);
    // That account would never make the same erasure anew.
    else if (["maybe_changed", "own_change"].includes(outcome.obstacle)) this.screen = undefined;
    return new Halt(outcome);
  }

  async look(account: Account, visit: Visit): Promise<Sight> {
    const status = await account.status(visit);
    const isGone = status.result === "no_account" || status.result === "locked";
    if (isGone && (visit.state.unfinished === "erasure" || (visit.state.confirmed?.version ?? GONE) !== GONE))
      visit.state = await this.item.update(withNoRecord);
    const { generation } = visit.state;
    if (isGone) this.seen = { generation, version: GONE };
    if (status.result !== "active" && status.result !== "no_account") throw new Halt(status);
    const present = await account[PRESENT](visit);
    if ("result" in present) throw new Halt(present);
    this.seen = { generation, version: present.version, record: present.marks?.record };
    return { ...present, guessesLeft: status.result === "active" ? status.guessesLeft : undefined };
  }

  async #grant(need: Need): Promise<Grant> {
    try {
      const grant = await this.options.credentials(need);
      if (typeof grant?.credentials === "string") return grant;
      throw new Error("the callback must give an object with `credentials`");
    } catch (error) {
      throw new Halt("no_credentials", error);
    }
  }

  /** No call waits for the gateways here, or fails by it: a client that finds no later file goes on with its own. */
  async #keepTheFileCurrent(): Promise<void> {
    if (Date.now() - this.#refreshedAt < REFRESH_AFTER_MS) return;
    this.#refreshedAt = Date.now();
    const [{ store }, item] = [this.options, `hushvault.fleet.${bytesToHex(this.edition().fleet.id)}`];
    const adopt = async () => {
      const kept = await store.getItem(item);
      if (kept) this.client.adopt(join(kept));
    };
    await adopt().catch(() => {});
    this.client
      .refresh()
      .then((signed) => signed && store.setItem(item, new TextDecoder().decode(signed)))
      .catch(() => {});
  }
}

function unlessBad<T>(work: () => T): T {
  try {
    return work();
  } catch (error) {
    throw error instanceof BadAccount ? new Halt(error.outcome) : error;
  }
}
