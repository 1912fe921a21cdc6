// Which box to ask next, and when: rule 6 and the schedule in section 8 of docs/protocol.md.

import { randomInt } from "node:crypto";
import type { Address } from "./fleet.js";
import type { Refusal } from "./reply.js";

const FREE_SETBACKS = 4;
const BACKOFF = { firstMs: 50, longestMs: 500 };
const OVERLOAD_BACKOFF = { firstMs: 400, longestMs: 3000 };

export type Box = { address: Address; site: number; remote: boolean; asked: number; notBefore: number };

export class Route {
  readonly #boxes: Box[];
  #setbacks = 0;
  #notBefore = 0;

  /** Two boxes of the `nearest` site come first, and then a box of each site in turn. */
  constructor(sites: Address[][], nearest: number) {
    const ranked = sites.flatMap((addresses, site) => {
      const remote = site !== nearest;
      const distance = (site - nearest + sites.length) % sites.length;
      const first = randomInt(addresses.length || 1);
      return addresses.map((address, index) => {
        const turn = ((index + first) % addresses.length) - (remote ? 0 : 1);
        return { rank: turn * sites.length + distance, address, site, remote, asked: 0, notBefore: 0 };
      });
    });
    this.#boxes = ranked.sort((a, b) => a.rank - b.rank);
  }

  /** The box that may be asked soonest; of those the least asked; of those one away from the `stalled` sites. */
  next(stalled: number[]): { box: Box; waitMs: number } {
    const earliest = Math.max(performance.now(), this.#notBefore);
    const readyAt = (box: Box) => Math.max(earliest, box.notBefore);
    const elsewhere = (box: Box) => Number(!stalled.includes(box.site));
    const box = this.#boxes.reduce((best, other) => {
      const order =
        readyAt(other) - readyAt(best) || other.asked - best.asked || elsewhere(best) - elsewhere(other);
      return order < 0 ? other : best;
    });
    return { box, waitMs: readyAt(box) - performance.now() };
  }

  /** Notes a refusal or, without one, a box that gave no usable answer. */
  setBack(box: Box, refusal?: Refusal): void {
    const overloaded = refusal?.reason === "overload";
    box.notBefore = Math.max(box.notBefore, jitteredFromNow(refusal?.retryAfterMs ?? 0));
    this.#setbacks += overloaded ? 2 : 1;
    if (this.#setbacks < FREE_SETBACKS) return;
    const { firstMs, longestMs } = overloaded ? OVERLOAD_BACKOFF : BACKOFF;
    const backoff = Math.min(firstMs * 2 ** (this.#setbacks - FREE_SETBACKS), longestMs);
    this.#notBefore = Math.max(this.#notBefore, jitteredFromNow(backoff), overloaded ? box.notBefore : 0);
  }
}

const jitteredFromNow = (ms: number): number => performance.now() + ms * (1 + Math.random() / 2);
