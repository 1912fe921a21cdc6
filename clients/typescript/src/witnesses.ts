// What sites have said of one call. None of it is sealed, so no one site is believed.

import type { Obstacle } from "./outcome.js";

/** One gateway may lie, and two sites may be cut off. When this many sites agree, asking on is useless. */
export const ENOUGH_WITNESSES = 3;
const ONE_SITES_WAIT_MS = 500;

export class Witnesses {
  readonly #sites: string[][];
  readonly #withoutMajority = new Set<number>();
  readonly #overloaded = new Set<number>();
  readonly #againstThePass = new Map<number, Obstacle>();

  constructor(sites: string[][]) {
    this.#sites = sites.filter((gateways) => gateways.length > 0);
  }

  hasNoMajority(gateway: string): void {
    this.#withoutMajority.add(this.#siteOf(gateway));
  }

  turnsThePassDown(gateway: string, why: Obstacle): void {
    this.#againstThePass.set(this.#siteOf(gateway), why);
  }

  isOverloaded(gateway: string): void {
    this.#overloaded.add(this.#siteOf(gateway));
    this.#withoutMajority.delete(this.#siteOf(gateway));
  }

  get hasMetOverload(): boolean {
    return this.#overloaded.size > 0;
  }

  /** One site may lie, however often it speaks. A long wait needs the word of a second. */
  get longestWaitMs(): number {
    return this.#overloaded.size === 1 && this.#sites.length > 1 ? ONE_SITES_WAIT_MS : Infinity;
  }

  /**
   * A site that is cut off says `no_majority` too, and silent ones may be serving others. So most must say it. And if
   * most turn the pass down, no other site's word may keep the app from renewing it.
   */
  get wordOfMost(): Obstacle | undefined {
    if (this.#areMost(this.#againstThePass.keys())) return [...this.#againstThePass.values()].at(-1);
    return this.#areMost(this.#withoutMajority) ? "no_majority" : undefined;
  }

  #areMost(sites: Iterable<number>): boolean {
    // The file's `nearest` leads to one of its sites, so it is no further witness, unless there is no other.
    const said = [...sites].filter((site) => site >= 0 || this.#sites.length === 0);
    return said.length > this.#sites.length / 2;
  }

  #siteOf(gateway: string): number {
    return this.#sites.findIndex((gateways) => gateways.includes(gateway));
  }
}
