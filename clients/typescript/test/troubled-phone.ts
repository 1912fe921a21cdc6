// A phone whose gateway can lose answers and hold calls back, before a box that judges real proofs.

import assert from "node:assert/strict";
import type { Account, Options, Outcome } from "../src/index.js";
import { COST, FakeFleet, type Heard, type Script } from "./fake-fleet.js";
import { Vault, isWritingTry } from "./vault.js";

export const [OLD, NEW, TYPO] = ["plum-tree-41", "pear-orchard-77", "plum-tree-14"];
export const [KEY, NEW_KEY] = [new Uint8Array(32).fill(1), new Uint8Array(32).fill(2)];
export const DEAR = { memory_kib: 64, passes: 2, lanes: 1 };

export type Request = (account: Account) => Promise<Outcome>;
export const change: Request = (account) => account.changePassword(OLD, NEW);
export const WRITES: [Request, string][] = [
  [change, "changed"],
  [(account) => account.replaceKey(OLD, NEW_KEY), "changed"],
  [(account) => account.erase(OLD), "erased"],
];

/** A phone whose fleet file has a higher cost than the record. */
export class Phone {
  readonly vault = new Vault().store(OLD, KEY);
  readonly fleet = new FakeFleet([this.vault.serve]);
  readonly held: Heard[] = [];
  receipt?: string;
  account = this.restart();

  restart(options?: Options): Account {
    const onReceipt = (receipt: string) => void (this.receipt = receipt);
    return (this.account = this.fleet.account({ onReceipt, ...options }, DEAR, COST));
  }

  async ask(request: Request, script: Script = this.vault.serve): Promise<string> {
    this.fleet.scripts = [script];
    const outcome = await this.fleet.run(request(this.account));
    const detail =
      "obstacle" in outcome ? outcome.obstacle : "guessesLeft" in outcome ? outcome.guessesLeft : "";
    return `${outcome.result} ${detail}`.trim();
  }

  /** The gateway loses the answers to such calls, or holds the calls back. */
  async doubt(request: Request, how: "lose" | "hold", isStruck = isWritingTry): Promise<void> {
    const said = await this.ask(request, (heard) => {
      if (!isStruck(heard)) return this.vault.serve(heard);
      how === "lose" ? this.vault.serve(heard) : this.held.push(heard);
      return "silence";
    });
    assert.match(said, /^unknown/);
  }

  /** It delivers what it has held just before the next `Finish`. */
  readonly atTheWorstMoment: Script = (heard) => {
    if (heard.kind === "finish") this.held.splice(0).forEach(this.vault.serve);
    return this.vault.serve(heard);
  };
}

export const isFinish = ({ kind }: Heard) => kind === "finish";

/** Stands for `localStorage`, which Node 20 lacks. */
export function newStorage(): Storage {
  const items = new Map<string, string>();
  return {
    get length() {
      return items.size;
    },
    key: (at) => [...items.keys()][at] ?? null,
    getItem: (key) => items.get(key) ?? null,
    setItem: (key, value) => void items.set(key, value),
    removeItem: (key) => void items.delete(key),
    clear: () => items.clear(),
  };
}
