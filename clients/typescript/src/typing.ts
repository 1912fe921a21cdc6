// Stretches a password while it is typed, so that the tap finds the result ready.
//
// The session never hears of a key, and only asks here for a result. So no packet can follow the text or its rhythm.

import { equalBytes } from "@noble/curves/utils.js";
import type { Platform } from "./platform/platform.js";
import { isSameCost } from "./protocol/fleet.js";
import type { Job } from "./protocol/password.js";

/** `current` is the password that the record has, and `new` the one that it is to get. */
export type Field = "current" | "new";

const SHORTEST = 4;
/** This bounds what one screen takes from the battery. After that only the tap stretches. */
const MOST_AHEAD = 100;

type Entry = { text: string; job: Job; stretched?: Uint8Array; hasFailed?: boolean };
type Running = { entry: Entry; stop: AbortController; ended: Promise<void> };

export class Typing {
  readonly #entries = new Map<Field, Entry>();
  #changedLast: Field = "current";
  #running?: Running;
  #started = 0;
  #isHeld = false;

  /** `jobFor` knows the salt and the cost as they are now. */
  constructor(
    private readonly platform: Platform,
    private readonly jobFor: (field: Field, text: string) => Job,
  ) {}

  typed(field: Field, text: string): void {
    this.#changedLast = field;
    this.#set(field, text);
    this.#startNext();
  }

  /** Starts nothing more until `resume`, since a call needs the worker and the cores. */
  hold(): void {
    this.#isHeld = true;
  }

  resume(): void {
    this.#isHeld = false;
    this.update();
  }

  /** Stretches the latest texts again if their cost or pepper has changed, or if their stretch failed. */
  update(): void {
    for (const [field, { text }] of [...this.#entries]) this.#set(field, text);
    this.#startNext();
  }

  forget(): void {
    for (const field of this.#entries.keys()) this.#drop(field);
  }

  /** The tap's stretch, which uses up what was typed in the field. */
  async take(field: Field, job: Job, signal: AbortSignal): Promise<Uint8Array> {
    const typed = this.#entries.get(field);
    const ready = () =>
      [...this.#entries.values()].find((entry) => entry.stretched && isSameJob(entry.job, job))?.stretched;
    const running = this.#running;
    if (running && !ready() && isSameJob(running.entry.job, job)) {
      const stop = () => running.stop.abort();
      signal.addEventListener("abort", stop);
      await running.ended;
      signal.removeEventListener("abort", stop);
    }
    const stretched = ready()?.slice();
    if (this.#entries.get(field) === typed) this.#drop(field);
    if (stretched) return stretched;
    signal.throwIfAborted();
    this.#stop();
    return this.platform.stretch(job, signal);
  }

  #set(field: Field, text: string): void {
    if ([...text].length < SHORTEST || !text.isWellFormed()) return this.#drop(field);
    const job = this.jobFor(field, text);
    const old = this.#entries.get(field);
    if (old && !old.hasFailed && isSameJob(old.job, job)) return void job.password.fill(0);
    this.#drop(field);
    this.#entries.set(field, { text, job });
  }

  /** A result that was kept would let a thief of this memory find the password letter by letter. */
  #drop(field: Field): void {
    const entry = this.#entries.get(field);
    if (entry === this.#running?.entry) this.#stop();
    entry?.job.password.fill(0);
    entry?.stretched?.fill(0);
    this.#entries.delete(field);
  }

  #stop(): void {
    this.#running?.stop.abort();
    this.#running = undefined;
  }

  #startNext(): void {
    const inOrder = [this.#entries.get(this.#changedLast), ...this.#entries.values()];
    const entry = inOrder.find((entry) => entry && !entry.stretched && !entry.hasFailed);
    if (!entry || entry === this.#running?.entry || this.#isHeld || this.#started === MOST_AHEAD) return;
    this.#stop();
    this.#started += 1;
    const stop = new AbortController();
    const ended = this.#stretch(entry, stop.signal).then(() => {
      if (this.#running?.stop !== stop) return;
      this.#running = undefined;
      this.#startNext();
    });
    this.#running = { entry, stop, ended };
  }

  async #stretch(entry: Entry, signal: AbortSignal): Promise<void> {
    try {
      const stretched = await this.platform.stretch(entry.job, signal);
      if (signal.aborted) stretched.fill(0);
      else entry.stretched = stretched;
    } catch {
      // The tap will try for itself, and can report what went wrong.
      entry.hasFailed ||= !signal.aborted;
    }
  }
}

const isSameJob = (one: Job, other: Job): boolean =>
  equalBytes(one.password, other.password) &&
  equalBytes(one.salt, other.salt) &&
  isSameCost(one.cost, other.cost);
