// One call of the app's: its deadline, its cancellation, and what the app is told while it waits.

import type { Settings } from "./options.js";
import { OBSTACLES, Stop, type Failure, type Obstacle } from "./outcome.js";
import { onAbort, type Platform } from "./platform/platform.js";

/** An election takes less, and should not alarm anyone. */
const TELL_AFTER_MS = 1500;

export const rank = (obstacle?: Obstacle) => Object.keys(OBSTACLES).indexOf(obstacle ?? "");

/** The only way to `refused`. Once a `Finish` has left, nothing but `locked` proves that it no longer matters. */
export function toFailure(error: unknown, inDoubt = false): Failure {
  if (!(error instanceof Stop)) throw error;
  const { why } = error;
  if (typeof why !== "string") {
    if (!inDoubt || why.result === "locked") return why;
    return toFailure(new Stop(why.result === "denied" ? "credentials" : "overtaken"), true);
  }
  if (why === "other_pepper" && !inDoubt) return { result: "denied", reason: OBSTACLES[why] };
  return { result: inDoubt ? "unknown" : "refused", obstacle: why, reason: OBSTACLES[why] };
}

/** The call ends with the work. */
export async function during<T>(call: Call, work: (call: Call) => Promise<T>): Promise<T> {
  try {
    return await work(call);
  } finally {
    call.end("cancelled");
  }
}

export class Call {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #ended = new AbortController();
  #endsAt = Infinity;
  #cancelDeadline = () => {};
  /** The gravest, but for a lost majority. */
  #obstacle?: Obstacle;
  /** What most sites say, which outweighs that. */
  #wordOfMost?: Obstacle;
  /** What the phone itself waits for, which no answer from a box removes. */
  #ownObstacle?: Obstacle;
  #told?: Obstacle;
  #mayTell = false;

  constructor(platform: Platform, settings: Settings, signal?: AbortSignal) {
    [this.#platform, this.#settings] = [platform, settings];
    if (signal?.aborted) this.end("cancelled");
    onAbort(signal, () => this.end("cancelled"), this.signal);
    this.#after(TELL_AFTER_MS, () => {
      this.#mayTell = true;
      this.#tell();
    });
    this.#endIn(settings.deadlineMs);
  }

  /** Aborts, with a `Stop` as its reason, when the call ends. */
  get signal(): AbortSignal {
    return this.#ended.signal;
  }

  end(why: Obstacle): void {
    this.#ended.abort(new Stop(why));
  }

  liftDeadline(): void {
    this.#cancelDeadline();
  }

  /** A slow phone's stretching is not held against the fleet, so the deadline pauses. */
  async outsideDeadline<T>(work: (signal: AbortSignal) => Promise<T>): Promise<T> {
    this.signal.throwIfAborted();
    this.#cancelDeadline();
    const leftMs = this.#endsAt - this.#platform.now();
    const result = await this.race(work(this.signal));
    this.#endIn(leftMs);
    return result;
  }

  /** Waits within the deadline for something of the phone's own, and names it as the reason meanwhile. */
  async waitFor(obstacle: Obstacle, work: (signal: AbortSignal) => Promise<void>): Promise<void> {
    this.signal.throwIfAborted();
    this.#ownObstacle = obstacle;
    await this.race(work(this.signal));
    this.#ownObstacle = undefined;
    if (this.#told === obstacle) this.#told = undefined;
  }

  /** Waits for the first of `work`, the end of `ms`, and the end of the call, at which it throws. */
  race<T>(work: Promise<T>): Promise<T>;
  race<T>(work: Promise<T>, ms: number): Promise<T | undefined>;
  race<T>(work: Promise<T>, ms?: number): Promise<T | undefined> {
    const over = new AbortController();
    return new Promise<T | undefined>((resolve, reject) => {
      work.then(resolve, reject);
      this.signal.throwIfAborted();
      onAbort(this.signal, () => reject(this.signal.reason), over.signal);
      if (ms !== undefined) this.#after(ms, () => resolve(undefined), over.signal);
    }).finally(() => over.abort());
  }

  async sleep(ms: number): Promise<void> {
    await this.race(new Promise(() => {}), ms);
  }

  met(obstacle: Obstacle, tellAtOnce = false): void {
    this.#mayTell ||= tellAtOnce;
    if (rank(obstacle) > rank(this.#obstacle)) this.#obstacle = obstacle;
    this.#tell();
  }

  /** A box has answered, so whatever stood in the way is gone. */
  gotThrough(): void {
    this.#obstacle = undefined;
    this.setWordOfMost(undefined);
  }

  setWordOfMost(obstacle: Obstacle | undefined): void {
    this.#wordOfMost = obstacle;
    this.#tell();
  }

  get #reason(): Obstacle | undefined {
    return this.#ownObstacle ?? this.#wordOfMost ?? this.#obstacle;
  }

  #endIn(ms: number): void {
    this.#endsAt = this.#platform.now() + ms;
    this.#cancelDeadline = this.#after(Math.max(ms, 0), () => this.end(this.#reason ?? "unreachable"));
  }

  #tell(): void {
    const obstacle = this.#reason;
    if (!this.#mayTell || !obstacle || rank(obstacle) <= rank(this.#told)) return;
    this.#told = obstacle;
    // An app's listener that throws must not end a call whose proof has left.
    queueMicrotask(() => this.#settings.onObstacle?.(obstacle, OBSTACLES[obstacle]));
  }

  #after(ms: number, then: () => void, until = this.signal): () => void {
    if (until.aborted) return () => {};
    const cancel = this.#platform.after(ms, then);
    until.addEventListener("abort", cancel);
    return cancel;
  }
}
