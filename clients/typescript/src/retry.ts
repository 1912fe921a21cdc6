// Runs an errand at one box after another until it has an outcome: rules 3 to 5 of docs/protocol.md.

import { Attempt, Knowledge, type Dial, type Errand } from "./attempt.js";
import type { Failure } from "./outcome.js";
import { isGeneral, type General } from "./reply.js";
import type { Box, Route } from "./route.js";

const MOST_AT_ONCE = 4;
const PATIENCE_GROWTH = 1.25;
const LOCKED_GRACE_MS = 1000;

/** `deadline` is a reading of `performance.now()`. */
export type Plan = { route: Route; dial: Dial; deadline: number };

/** `version` is the lowest that the call will accept from a box. */
export function retry<T extends { result: string }>(
  plan: Plan,
  errand: Errand<T>,
  version = 0,
): Promise<T | Failure> {
  return new Promise((resolve) => new Retries(plan, errand, new Knowledge(version), resolve).start());
}

class Retries<T extends { result: string }> {
  readonly #running = new Set<Attempt>();
  #patience = 1;
  #lastRefusal = "no box was reached";
  #heardLocked = false;
  #over = false;
  #launchTimer?: NodeJS.Timeout;
  #endTimer?: NodeJS.Timeout;

  constructor(
    private readonly plan: Plan,
    private readonly errand: Errand<T>,
    private readonly knowledge: Knowledge,
    private readonly resolve: (outcome: T | Failure) => void,
  ) {}

  start(): void {
    this.#giveUpWithin(Infinity);
    this.#proceed();
  }

  /** Starts another attempt as soon as a box may be asked, unless one is making progress. */
  #proceed(): void {
    clearTimeout(this.#launchTimer);
    if (this.#over) return;
    const running = [...this.#running];
    if (this.#heardLocked) {
      // An outstanding proof may be the tenth guess, or may bring the key.
      if (!running.some((attempt) => this.knowledge.inDoubt.has(attempt))) this.#end({ result: "locked" });
      return;
    }
    if (running.some((attempt) => !attempt.stalled)) return;
    const { box, waitMs } = this.plan.route.next(running.map((attempt) => attempt.box.site));
    if (waitMs <= 0) void this.#launch(box);
    else this.#launchTimer = setTimeout(() => this.#proceed(), Math.min(waitMs, this.#msLeft()));
  }

  async #launch(box: Box): Promise<void> {
    if (this.#running.size === MOST_AT_ONCE) this.#dropOldest();
    const attempt = new Attempt(box, this.knowledge, {
      patience: () => this.#patience,
      onStall: () => {
        this.#patience *= PATIENCE_GROWTH;
        this.#proceed();
      },
    });
    box.asked += 1;
    this.#running.add(attempt);
    const answer = await attempt.run(this.plan.dial, this.errand);
    if (!this.#running.delete(attempt)) return;
    if (answer === undefined) this.plan.route.setBack(box);
    else if (isGeneral(answer)) this.#weigh(box, answer);
    else this.#end(answer);
    this.#proceed();
  }

  /** Without this, four silent boxes would hold the call until its deadline. */
  #dropOldest(): void {
    const [oldest] = this.#running;
    oldest!.drop();
    this.#running.delete(oldest!);
  }

  #weigh(box: Box, answer: General): void {
    if (answer.result === "locked") {
      this.#heardLocked = true;
      this.#giveUpWithin(LOCKED_GRACE_MS);
    } else if (answer.result === "refused") {
      this.#lastRefusal = answer.reason;
      this.plan.route.setBack(box, answer);
    } else if (answer.result === "unknown" || this.knowledge.inDoubt.size > 0) {
      // `no_account`, `denied` and `invalid` would tell the person that nothing was counted.
      this.plan.route.setBack(box);
    } else {
      this.#end(answer);
    }
  }

  #giveUpWithin(ms: number): void {
    clearTimeout(this.#endTimer);
    this.#endTimer = setTimeout(() => this.#end(this.#bestKnown()), Math.min(ms, this.#msLeft()));
  }

  #bestKnown(): Failure {
    if (this.#heardLocked) return { result: "locked" };
    if (this.knowledge.inDoubt.size > 0) return { result: "unknown" };
    return { result: "refused", reason: this.#lastRefusal };
  }

  #msLeft(): number {
    return Math.max(0, this.plan.deadline - performance.now());
  }

  /** Drops every attempt in the same tick, so that none sends a proof after `refused` is reported. */
  #end(outcome: T | Failure): void {
    this.#over = true;
    clearTimeout(this.#launchTimer);
    clearTimeout(this.#endTimer);
    for (const attempt of this.#running) attempt.drop();
    this.#running.clear();
    this.resolve(outcome);
  }
}
