// Whether the vault has lost its majority, or only some sites have lost the vault.
//
// A site that is cut off says `no_majority` too. So that is believed once three sites say it, or once the next site has
// had its time to speak, and no other has lately shown that it serves. A site that works on the call must not pass for a
// silent one, so meanwhile a late post that nothing would acknowledge gets a probe beside it.

import { TELL_AFTER_MS } from "./call.js";

/** One gateway may lie, and two sites may be cut off. When this many sites agree, asking on is useless. */
export const ENOUGH_WITNESSES = 3;
const ONE_SITES_WAIT_MS = 500;

/** What sites have said of one call. */
export class Witnesses {
  readonly #sites: string[][];
  readonly #withoutMajority = new Set<number>();
  /** By then the site that follows the last of those has replied, if it is up. */
  #nextDue = Infinity;
  #lastSaid = -Infinity;
  /** When each of the others last showed that it serves. */
  readonly #serving = new Map<number, number>();
  readonly #overloaded = new Set<number>();

  constructor(sites: string[][]) {
    this.#sites = sites.filter((gateways) => gateways.length > 0);
  }

  hasNoMajority(gateway: string, now: number, nextTakesMs: number): void {
    this.#lastSaid = now;
    const site = this.#siteOf(gateway);
    this.#serving.delete(site);
    if (!this.#withoutMajority.has(site)) this.#nextDue = now + nextTakesMs;
    this.#withoutMajority.add(site);
  }

  serves(gateway: string, at: number): void {
    const site = this.#siteOf(gateway);
    if (!this.#withoutMajority.has(site)) this.#serving.set(site, at);
  }

  /** For a passed probe or an `overload`. An acknowledgement may be older than the refusal. */
  takesBack(gateway: string): void {
    this.#withoutMajority.delete(this.#siteOf(gateway));
    if (!this.areInDoubt) this.#nextDue = Infinity;
  }

  isOverloaded(gateway: string): void {
    this.#overloaded.add(this.#siteOf(gateway));
    this.takesBack(gateway);
  }

  /** One site may lie, however often it speaks. A long wait needs the word of a second. */
  get longestWaitMs(): number {
    return this.#overloaded.size === 1 && this.#sites.length > 1 ? ONE_SITES_WAIT_MS : Infinity;
  }

  get areInDoubt(): boolean {
    return this.#withoutMajority.size > 0;
  }

  /** The head of a response may be followed by a refusal. */
  fails(gateway: string): void {
    this.#serving.delete(this.#siteOf(gateway));
  }

  /** When the majority counts as lost, unless more is heard. */
  get lostAt(): number {
    // The file's `nearest` leads to one of its sites, so it is no further witness.
    const count = this.#sites.filter((_, site) => this.#withoutMajority.has(site)).length;
    const isProven = this.#nextDue < Infinity && count >= Math.min(ENOUGH_WITNESSES, this.#sites.length);
    if (isProven) return -Infinity;
    // A site that served earlier may since have died.
    const servedAt = Math.max(...this.#serving.values());
    return servedAt >= this.#lastSaid ? Infinity : Math.max(this.#nextDue, servedAt + TELL_AFTER_MS);
  }

  #siteOf(gateway: string): number {
    return this.#sites.findIndex((gateways) => gateways.includes(gateway));
  }
}
