// One connection's part in a call, and what the call's attempts know together: rules 2 and 7.

import { turnedAway, type Connection } from "./connection.js";
import type { Address } from "./fleet.js";
import { answers, type Call, type General, type ReplyTo } from "./reply.js";
import type { Box } from "./route.js";

const QUICK_STEP_MS = 250;
const COMMITTING_STEP_MS = 500;
const REMOTE_STEP_MS = 200;

export type Dial = (address: Address, signal: AbortSignal) => Promise<Connection>;

/** What to say to a box once connected. It throws if the box gives no usable answer. */
export type Errand<T> = (attempt: Attempt) => Promise<T | General>;

export class Knowledge {
  /** Attempts whose proof or enrollment may take effect. One that ended unanswered stays here. */
  readonly inDoubt = new Set<Attempt>();

  /** `version` is the highest that any box has shown. */
  constructor(public version: number) {}

  /** Takes note of a box's version, and says whether that box is up to date. */
  admit(version: number): boolean {
    if (version > this.version) {
      this.version = version;
      for (const attempt of this.inDoubt) attempt.drop();
      this.inDoubt.clear();
    }
    return version === this.version;
  }
}

/** Tells an attempt how long to bear a step, and hears when it has taken longer. */
export type Watch = { patience(): number; onStall(): void };

export class Attempt {
  stalled = false;
  readonly #closer = new AbortController();
  #connection?: Connection;
  #stallTimer?: NodeJS.Timeout;

  constructor(
    readonly box: Box,
    readonly knowledge: Knowledge,
    private readonly watch: Watch,
  ) {}

  /** The errand's answer, or nothing if the box gave none or the attempt was dropped. */
  async run<T>(dial: Dial, errand: Errand<T>): Promise<T | General | undefined> {
    try {
      this.#connection = await this.#step(QUICK_STEP_MS, dial(this.box.address, this.#closer.signal));
      const answer = await errand(this);
      return this.dropped ? undefined : answer;
    } catch (error) {
      // After the handshake the same alert promises nothing about what was sent.
      return this.#connection ? undefined : turnedAway(error);
    } finally {
      this.drop();
    }
  }

  /** Sends a request that can count and store nothing. */
  async ask<C extends Call>(call: C, body?: object, token?: string): Promise<ReplyTo<C>> {
    this.#closer.signal.throwIfAborted();
    const allowedMs = call === "begin" ? QUICK_STEP_MS : COMMITTING_STEP_MS;
    const reply = await this.#step(allowedMs, this.#connection!(call, body, token));
    if (!answers(call, reply)) throw new Error(`${reply.result} is no answer to ${call}`);
    return reply;
  }

  /** Sends a proof or an enrollment, which is in doubt until it is answered. */
  async submit<C extends Call>(call: C, body: object, token?: string): Promise<ReplyTo<C>> {
    this.#closer.signal.throwIfAborted();
    this.knowledge.inDoubt.add(this);
    const reply = await this.ask(call, body, token);
    // A `key` is an answer only once its parcel opens, and then the call is over.
    if (reply.result !== "unknown" && reply.result !== "key") this.knowledge.inDoubt.delete(this);
    return reply;
  }

  get dropped(): boolean {
    return this.#closer.signal.aborted;
  }

  drop(): void {
    clearTimeout(this.#stallTimer);
    this.#closer.abort();
  }

  async #step<T>(allowedMs: number, work: Promise<T>): Promise<T> {
    const limit = (allowedMs + (this.box.remote ? REMOTE_STEP_MS : 0)) * this.watch.patience();
    this.#stallTimer = setTimeout(() => {
      this.stalled = true;
      this.watch.onStall();
    }, limit);
    const value = await work.finally(() => clearTimeout(this.#stallTimer));
    this.#closer.signal.throwIfAborted();
    this.stalled = false;
    return value;
  }
}
