// A fleet reduced to one honest box with one account, which judges real proofs by docs/protocol.md.

import { equalBytes, numberToBytesLE, bytesToNumberLE } from "@noble/curves/utils.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex as hex } from "@noble/hashes/utils.js";
import type { Stretching } from "../src/index.js";
import { Reader, varint } from "../src/protocol/encoding.js";
import { M, N } from "../src/protocol/exchange.js";
import type { NewRecord } from "../src/protocol/messages.js";
import { Secrets, jobFor } from "../src/protocol/password.js";
import { Pepper } from "../src/protocol/pepper.js";
import { G, Point, join, kdf, seal } from "../src/protocol/primitives.js";
import {
  ANSWER,
  COST,
  FLEET_ID,
  HINT,
  OWNER,
  PEPPER,
  fakeStretch,
  shareIn,
  ticketWith,
  type Heard,
} from "./fake-fleet.js";

const ANCHORED_TRY = 7;
const [TRIES, ENROLL, RESET] = [[0, ANCHORED_TRY], 1, 2];
const [RECOVER, CHANGE] = [0, 1];
const [WRITE, STATUS, RECALL, RECALL_RESET] = [1, 2, 4, 5];

export function secretsOf(password: string, cost = COST): Secrets {
  const pepper = new Pepper(PEPPER, OWNER);
  return new Secrets(fakeStretch(jobFor(password, OWNER, cost, pepper)), cost, pepper);
}

/** The share of a try, or the id of another write. */
export const idIn = (finish: Heard) =>
  TRIES.includes(finish.message[0]!) ? shareIn(finish) : hex(finish.message.subarray(1, 17));

export const RECOVER_AGAIN = 3;

const ORIGIN = 9;

export class Vault {
  record?: NewRecord;
  version = 0;
  /** Raising it puts every ticket out of date. */
  era = 0;
  /** The ids of the tries that were counted, and of the writes that took effect, in order. */
  readonly wrong: string[] = [];
  readonly done: string[] = [];
  readonly #tags = new Set<string>();
  knowsNoAnchors = false;

  get guessesLeft(): number {
    return 10 - this.wrong.length;
  }

  /** As another device would. */
  store(password: string, key: Uint8Array, cost = COST): this {
    this.#write("rival", secretsOf(password, cost).record(key, OWNER));
    return this;
  }

  /** The key, if this password is in force. */
  keyUnder(password: string): Uint8Array | undefined {
    try {
      return secretsOf(password, this.record!.cost).unwrap(this.record!.wrappedKey);
    } catch {
      return undefined;
    }
  }

  /** A box of 0.3.0 cannot say. */
  hasArrived?: boolean = false;

  readonly serve = (heard: Heard): Uint8Array | number => {
    if (heard.kind === "probe") return HINT.working;
    return heard.kind === "open" ? this.#open(new Reader(heard.message)) : this.#finish(heard);
  };

  #write(id: string, record?: NewRecord): Uint8Array {
    [this.record, this.version] = [record, this.version + 1];
    this.done.push(id);
    return ANSWER.changed;
  }

  #open(reader: Reader): Uint8Array {
    for (const _ of ["account", "token"]) reader.bytes(reader.varint());
    const [purpose, ticket] = [reader.byte(), ticketWith(this.record?.pepperCheck, this.era, this.version)];
    if (purpose === RECALL || purpose === RECALL_RESET) {
      const id = hex(reader.bytes(purpose === RECALL ? 32 : 16));
      if (this.done.includes(id)) return ANSWER.changed;
      if (this.wrong.includes(id)) return join(3, this.guessesLeft);
      return this.guessesLeft === 0 ? ANSWER.locked : ANSWER.unseen(this.version);
    }
    if (purpose === ORIGIN && this.hasArrived !== false) return this.hasArrived ? join(17, 4) : join(14, 0);
    if (purpose === WRITE) return join(1, ticket);
    if (this.guessesLeft === 0) return ANSWER.locked;
    if (!this.record) return ANSWER.noAccount;
    if (purpose === STATUS || purpose === ORIGIN) return join(8, this.guessesLeft);
    const { cost } = this.record;
    const numbers = [this.version, cost.memory_kib, cost.passes, cost.lanes].map(varint);
    return join(0, ticket, this.#share.toBytes(), ...numbers);
  }

  #finish(heard: Heard): Uint8Array {
    const [reader, id] = [new Reader(heard.message), idIn(heard)];
    const [kind, [era, version]] = [reader.byte(), heard.ticket!];
    if (kind === ANCHORED_TRY && this.knowsNoAnchors) return join(14, 0);
    if (this.wrong.includes(id)) return join(3, 9 - this.wrong.indexOf(id));
    if (kind !== ENROLL && this.done.includes(id)) return ANSWER.changed;
    if (this.guessesLeft === 0) return ANSWER.locked;
    if (era !== this.era) return ANSWER.again;
    if (kind === ENROLL) {
      reader.bytes(16);
      if (!this.done.includes(id)) {
        if (this.record) return join(5);
        if (reader.varint() !== this.version) return ANSWER.vacant(this.version);
        this.#write(id, readRecord(reader));
      }
      return join(4, this.guessesLeft);
    }
    if (!this.record) return ANSWER.noAccount;
    if (version !== this.version % 256) return ANSWER.again;
    if (kind !== RESET) return this.#judge(id, reader, kind === ANCHORED_TRY);
    const check = sha256(join("hushvault v2 reset check", reader.bytes(48).subarray(16))).subarray(0, 16);
    return equalBytes(check, this.record.resetCheck) ? this.#write(id, readRecord(reader)) : ANSWER.otherKey;
  }

  get #w0(): bigint {
    return bytesToNumberLE(this.record!.verifier.subarray(0, 32));
  }

  /** Its `y` is 1. */
  get #share(): Point {
    return G.add(N.multiplyUnsafe(this.#w0));
  }

  #judge(id: string, reader: Reader, hasAnchor: boolean): Uint8Array {
    const [account, X, proof] = [reader.bytes(reader.varint()), reader.bytes(32), reader.bytes(32)];
    const { verifier, wrappedKey } = this.record!;
    const [Y, Z] = [this.#share.toBytes(), Point.fromBytes(X).subtract(M.multiplyUnsafe(this.#w0)).toBytes()];
    const fields = [join("hushvault v1 exchange"), account, FLEET_ID, M.toBytes(), N.toBytes(), X, Y, Z];
    fields.push(verifier.subarray(32), verifier.subarray(0, 32));
    const main = sha256(join(...fields.flatMap((field) => [numberToBytesLE(field.length, 8), field])));
    const confirmation = kdf(main, "ConfirmationKeys", 64);
    if (!equalBytes(proof, hmac(sha256, confirmation.subarray(0, 32), Y))) {
      if (hasAnchor) {
        if (reader.byte() === CHANGE) readRecord(reader);
        reader.bytes(32 * reader.varint());
        const rest = Point.fromBytes(X).subtract(G.multiplyUnsafe(bytesToNumberLE(reader.bytes(32))));
        const tag = `${this.version} ${rest.toHex()}`;
        if (this.#tags.has(tag)) return join(20, this.guessesLeft);
        this.#tags.add(tag);
      }
      this.wrong.push(id);
      return join(3, this.guessesLeft);
    }
    const aim = reader.byte();
    if (isWriting(aim)) return this.#write(id, aim === CHANGE ? readRecord(reader) : undefined);
    const parcel = seal(kdf(main, "SharedKey", 32), wrappedKey);
    return join(2, hmac(sha256, confirmation.subarray(32), X), parcel, this.guessesLeft);
  }
}

function readRecord(reader: Reader): NewRecord {
  const [verifier, wrappedKey] = [reader.bytes(64), reader.bytes(48)];
  const cost: Stretching = { memory_kib: reader.varint(), passes: reader.varint(), lanes: reader.varint() };
  return {
    verifier,
    wrappedKey,
    cost,
    resetCheck: reader.bytes(16),
    pepperCheck: reader.bytes(17).subarray(1),
  };
}

const isWriting = (aim: number) => aim !== RECOVER && aim !== RECOVER_AGAIN;

/** Whether it is the `Finish` of a try that changes or erases the record. */
export const isWritingTry = ({ kind, message }: Heard) =>
  kind === "finish" && TRIES.includes(message[0]!) && isWriting(message[69]!);
