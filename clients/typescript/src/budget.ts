// How fast one account may send again. Unbounded retries turn a gateway's bad second into a collapse.

/** Enough to try every site at once when the nearest is down. */
const SAVED = 5;
/** After those, retries come about this far apart. */
const EARNED_EVERY_MS = 800;

export class RetryBudget {
  /** When the budget will be full again. */
  #fullAt = -Infinity;

  /** Takes one retry, and says how long to wait before making it. */
  take(now: number): number {
    // The jitter keeps phones that failed together from coming back together.
    this.#fullAt = Math.max(this.#fullAt, now) + EARNED_EVERY_MS * (0.75 + Math.random() / 2);
    return Math.max(0, this.#fullAt - now - (SAVED + 0.25) * EARNED_EVERY_MS);
  }
}
