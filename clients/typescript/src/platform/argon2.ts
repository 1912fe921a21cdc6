// Argon2id (RFC 9106) that can be stopped midway, fills its lanes on several threads, and wipes its memory.
// No package does the first (journal/typing-in-a-browser.md). The inner loop is wasm/fill.ts.

import { blake2b } from "@noble/hashes/blake2.js";
import type { Stretching } from "../protocol/fleet.js";
import type { Job } from "../protocol/password.js";
import { SHARED, UNSHARED } from "./fill-wasm.js";

export const MOST_THREADS = 4;

const BLOCK = 1024;
const SLICES = 4;
const TAG_LENGTH = 32;
const VERSION = 0x13;
const ARGON2ID = 2;
const PAGE = 65536;
/** The memory begins with this much for each thread, and the blocks follow. */
const SCRATCH = 4 * BLOCK;
const BLOCKS_AT = MOST_THREADS * SCRATCH;

/** All that another thread needs in order to help. */
export type Wasm = { module: WebAssembly.Module; memory: WebAssembly.Memory };
/** The arguments of `fillSegment` in wasm/fill.ts. */
export type Segment = number[];
export type Helper = (segments: Segment[]) => Promise<unknown>;
/** Only the RFC's vector has a secret and associated data. */
type Inputs = Job & { secret?: Uint8Array; associated?: Uint8Array };

export function fillerFor({ module, memory }: Wasm): (segment: Segment) => void {
  const { fillSegment } = new WebAssembly.Instance(module, { env: { memory } }).exports;
  return (segment) => (fillSegment as (...segment: Segment) => void)(...segment);
}

/** One working memory, for one stretch at a time. */
export class Argon2 {
  readonly wasm: Wasm;
  /** Other threads that have this memory. One may join at any time. */
  readonly helpers: Helper[] = [];
  readonly #bytes: Uint8Array;
  readonly #fill: (segment: Segment) => void;

  /** `pause` lets the thread hear its messages, one of which may be to stop. */
  constructor(
    readonly kib: number,
    shared: boolean,
    private readonly pause: () => Promise<unknown>,
  ) {
    const pages = Math.ceil((BLOCKS_AT + kib * BLOCK) / PAGE);
    const memory = new WebAssembly.Memory({ initial: pages, maximum: pages, shared });
    this.wasm = { module: new WebAssembly.Module(shared ? SHARED : UNSHARED), memory };
    this.#bytes = new Uint8Array(memory.buffer);
    this.#fill = fillerFor(this.wasm);
  }

  /** Calls `deliver` unless it is stopped first. Nobody waits for the wipe, which comes after. */
  async stretch(inputs: Inputs, signal: AbortSignal, deliver: (tag: Uint8Array) => void): Promise<void> {
    const { cost } = inputs;
    try {
      this.#begin(inputs);
      for (let pass = 0; pass < cost.passes; pass++) {
        for (let slice = 0; slice < SLICES; slice++) {
          await this.#fillSlice(cost, pass, slice, signal);
          if (signal.aborted) return;
        }
      }
      deliver(this.#tag(cost));
    } finally {
      // With any of the first blocks, a guess at the text would cost a few hashes and no stretching.
      this.#bytes.fill(0);
    }
  }

  #begin({ password, salt, cost, secret = new Uint8Array(), associated = new Uint8Array() }: Inputs): void {
    const numbers = words(cost.lanes, TAG_LENGTH, cost.memory_kib, cost.passes, VERSION, ARGON2ID);
    const fields = [password, salt, secret, associated].flatMap((field) => [words(field.length), field]);
    const seed = hash(64, numbers, ...fields);
    for (let lane = 0; lane < cost.lanes; lane++) {
      for (const column of [0, 1]) expand(this.#block(cost, lane, column), seed, words(column, lane));
    }
    seed.fill(0);
  }

  async #fillSlice(cost: Stretching, pass: number, slice: number, signal: AbortSignal): Promise<void> {
    const { lanes, passes } = cost;
    const threads = Math.min(lanes, this.helpers.length + 1);
    const shares = Array.from({ length: threads }, (): Segment[] => []);
    for (let lane = 0; lane < lanes; lane++) {
      const thread = lane % threads;
      shares[thread]!.push([BLOCKS_AT, thread * SCRATCH, lanes, laneLength(cost), passes, pass, slice, lane]);
    }
    const [own, ...others] = shares;
    const work = [...others.map((share, at) => this.helpers[at]!(share)), this.#fillHere(own!, signal)];
    // Even after a failure every thread must have stopped, or it would write behind the wipe.
    await Promise.allSettled(work);
    await Promise.all(work);
  }

  async #fillHere(segments: Segment[], signal: AbortSignal): Promise<void> {
    for (const segment of segments) {
      if (signal.aborted) return;
      this.#fill(segment);
      await this.pause();
    }
  }

  #tag(cost: Stretching): Uint8Array {
    const last = (lane: number) => this.#block(cost, lane, laneLength(cost) - 1);
    const sum = last(0);
    for (let lane = 1; lane < cost.lanes; lane++) last(lane).forEach((byte, at) => (sum[at]! ^= byte));
    return hash(TAG_LENGTH, words(TAG_LENGTH), sum);
  }

  #block(cost: Stretching, lane: number, column: number): Uint8Array {
    const at = BLOCKS_AT + (lane * laneLength(cost) + column) * BLOCK;
    return this.#bytes.subarray(at, at + BLOCK);
  }
}

const laneLength = ({ memory_kib, lanes }: Stretching) => SLICES * Math.floor(memory_kib / (SLICES * lanes));

function words(...numbers: number[]): Uint8Array {
  const view = new DataView(new ArrayBuffer(4 * numbers.length));
  numbers.forEach((number, at) => view.setUint32(4 * at, number, true));
  return new Uint8Array(view.buffer);
}

/** The library wipes the hash's state when it gives the digest. */
function hash(dkLen: number, ...parts: Uint8Array[]): Uint8Array {
  return parts.reduce((state, part) => state.update(part), blake2b.create({ dkLen })).digest();
}

/** The RFC's H', for a whole block. Each hash gives its first half, and the next overwrites its second. */
function expand(block: Uint8Array, ...parts: Uint8Array[]): void {
  let input = [words(BLOCK), ...parts];
  for (let at = 0; at + 64 <= BLOCK; at += 32) {
    const digest = hash(64, ...input);
    block.set(digest, at);
    digest.fill(0);
    input = [block.subarray(at, at + 64)];
  }
}
