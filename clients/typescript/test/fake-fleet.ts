// Scripted gateways in virtual time, for the rules that a real fleet cannot be made to show on demand.

import { setImmediate as settled } from "node:timers/promises";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Client, type Fleet, type Options, type Platform, type Stretching } from "../src/index.js";
import { Reader, varint } from "../src/protocol/encoding.js";
import { SUITE, ticketSalt } from "../src/protocol/envelope.js";
import { encodeOpen } from "../src/protocol/messages.js";
import type { Job } from "../src/protocol/password.js";
import { Pepper } from "../src/protocol/pepper.js";
import { G, join, kdf, seal, unseal } from "../src/protocol/primitives.js";

const UNSEALED = 0;
export const COST: Stretching = { memory_kib: 8, passes: 1, lanes: 1 };
export const FLEET_ID = new Uint8Array(32);
const FINGERPRINT = "04".repeat(32);
export const PEPPER = new Uint8Array(32).fill(0xa7);
const TICKET_KEY = randomBytes(32);
export const OWNER = { fleet: FLEET_ID, account: "ana" };
/** These numbers follow its salt, and come back with each `Finish`. */
export const ticketWith = (pepperCheck?: Uint8Array, ...numbers: number[]) =>
  join(ticketSalt(TICKET_KEY, pepperCheck), ...numbers, new Uint8Array(304 - numbers.length), TICKET_KEY);
const KEYS = await SUITE.GenerateKeyPair(true);
const PUBLIC_KEY = await SUITE.SerializePublicKey(KEYS.publicKey);

/** What a box seals, by the numbers of docs/protocol.md. */
export const ANSWER = {
  exchange: (version: number, { memory_kib, passes, lanes } = COST, pepper: Uint8Array | null = PEPPER) =>
    join(
      0,
      ticketWith(pepper ? new Pepper(pepper, OWNER).check : undefined),
      G.multiply(BigInt(version)).toBytes(),
      ...[version, memory_kib, passes, lanes].map(varint),
    ),
  ticket: join(1, ticketWith()),
  forgedKey: join(2, new Uint8Array(96), 10),
  wrong: join(3, 9),
  enrolled: join(4, 9),
  vacant: (version: number) => join(6, varint(version)),
  changed: join(7),
  unseen: (version: number) => join(15, varint(version)),
  locked: join(9),
  noAccount: join(10),
  again: join(11),
  allowanceSpent: join(12),
  expired: join(13, 6),
  invalid: join(14, 3),
  tooManyChanges: join(14, 5),
  otherKey: join(14, 6),
};
export const HINT = {
  working: 0,
  noMajority: 1,
  overload: 2,
  unreadable: 4,
  badPass: 5,
  noBox: 6,
  expiredPass: 7,
};

/** An answer, a hint's number, a timed `overload`, a whole response, or a failure of the network. */
export type Reply = Uint8Array | number | { waitMs: number } | Response | "silence" | "reset";
export type Heard = {
  site: number;
  at: number;
  kind: "probe" | "open" | "finish";
  message: Uint8Array;
  ticket?: Uint8Array;
  /** What is not random in a packet's head: how a call's id begins, and its box. */
  label?: [string, number];
};
/** One stretch. `password` and `stretched` are the client's own buffers, to see whether it wipes them. */
type Run = { text: string; from: number; until?: number; password: Uint8Array; stretched: Uint8Array };
/** All copies of one sealed call have the same `id`. */
export type Script = (heard: Heard, id?: string) => Reply | Promise<Reply>;

/** The share in a try for the account `ana`. */
export const shareIn = ({ message }: Heard) => bytesToHex(message.subarray(5, 37));

export function purposeIn({ message }: Heard): number {
  const reader = new Reader(message);
  for (const _ of ["account", "token"]) reader.bytes(reader.varint());
  return reader.byte();
}

export function credentialsWith(pepper: Uint8Array, isTagged = true): string {
  const base64 = (bytes: Uint8Array) => Buffer.from(bytes).toString("base64url");
  const tag = isTagged && { pepper_tag: new Pepper(PEPPER, OWNER).tag(FINGERPRINT, OWNER) };
  const claims = join(JSON.stringify({ sub: "ana", aud: bytesToHex(FLEET_ID), iat: 0, exp: 1, ...tag }));
  return `${base64(join(new Uint8Array(48), pepper))}~e30.${base64(claims)}.AA`;
}

/** The text of a `fleet.json`, with these fields changed. */
export const fleetFile = (fields: object = {}): string =>
  JSON.stringify(
    {
      version: 4,
      fleet: bytesToHex(FLEET_ID),
      key: bytesToHex(PUBLIC_KEY),
      stretching: COST,
      least_stretching: COST,
      pepper: "0a".repeat(32),
      sites: [[{ url: "http://site0" }]],
      ...fields,
    },
    null,
    2,
  );

export const fakeStretch = ({ password, salt, cost }: Job) =>
  sha256(join(password, salt, JSON.stringify(cost)));

export class FakeFleet {
  readonly heard: Heard[] = [];
  readonly stretched: Stretching[] = [];
  readonly runs: Run[] = [];
  stretchMs = 0;
  /** Without it an `open` goes as it is, since X-Wing would be most of a long test's time. */
  seals = true;
  /** How long the body of a response comes after its head. */
  bodyMs = (_: Heard) => 0;
  /** The first bytes of each answer's salt. */
  pace = [0x70, 0, 0];
  /** The next, before the share of an exchange hides it. */
  quickSites = 0;
  now = 0;
  sessionStorage?: Storage;
  /** What waits for a result to be shown. */
  readonly unshown: (() => void)[] = [];
  #timers = new Set<{ at: number; then: () => void }>();

  /** Each script is a gateway, and its number is the `site` of what it hears. */
  constructor(public scripts: Script[]) {}

  /** Which gateways share a site. Without this, each has its own. */
  layout?: number[][];

  #salt(answer: Uint8Array): Uint8Array {
    return join(...this.pace, this.quickSites ^ (answer[1 + 352 + 16] ?? 0), randomBytes(12));
  }

  fleet(cost = COST): Fleet {
    const layout = this.layout ?? this.scripts.map((_, site) => [site]);
    const sites = layout.map((gateways) => gateways.map((number) => `http://site${number}`));
    return {
      id: FLEET_ID,
      serial: 0,
      key: PUBLIC_KEY,
      stretching: cost,
      leastStretching: cost,
      pepper: FINGERPRINT,
      sites,
    };
  }

  client(cost = COST, least = cost): Client {
    const sealOpen: Platform["sealOpen"] = async (_, open) => {
      const answerSecret = randomBytes(32);
      return { id: randomBytes(8), bytes: join(UNSEALED, answerSecret, encodeOpen(open)), answerSecret };
    };
    const fleet = { ...this.fleet(cost), leastStretching: least };
    return new Client(fleet, { ...this.#platform, ...(!this.seals && { sealOpen }) });
  }

  account(options: Options = {}, cost = COST, least = cost) {
    return this.client(cost, least).account("ana", credentialsWith(PEPPER), {
      site: 0,
      onReceipt() {},
      ...options,
    });
  }

  get finishes(): Heard[] {
    return this.heard.filter(({ kind }) => kind === "finish");
  }

  /** Time moves only when nothing else can, and then straight to the next timer. */
  async run<T>(work: Promise<T>): Promise<T> {
    let isDone = false;
    work.finally(() => (isDone = true)).catch(() => {});
    for (await settled(); !isDone; await settled()) {
      const [next] = [...this.#timers].sort((a, b) => a.at - b.at);
      if (!next) continue; // Node is reading a body.
      this.#timers.delete(next);
      this.now = Math.max(this.now, next.at);
      next.then();
    }
    return work;
  }

  get timers(): number {
    return this.#timers.size;
  }

  sleep(ms: number): Promise<void> {
    return new Promise((resolve) => this.#platform.after(ms, resolve));
  }

  readonly #platform: Platform = {
    multiplexes: true,
    anchors: undefined,
    whenShown: (then) => void this.unshown.push(then),
    spareStorage: () => this.sessionStorage,
    now: () => this.now,
    after: (ms, then) => {
      const timer = { at: this.now + ms, then };
      this.#timers.add(timer);
      return () => this.#timers.delete(timer);
    },
    stretch: async ({ password, salt, cost }, signal) => {
      this.stretched.push(cost);
      const stretched = fakeStretch({ password, salt, cost });
      const run: Run = { text: Buffer.from(password).toString(), from: this.now, password, stretched };
      this.runs.push(run);
      await new Promise<void>((resolve, reject) => {
        const cancel = this.#platform.after(this.stretchMs, resolve);
        signal.addEventListener("abort", () => {
          cancel();
          run.until ??= this.now;
          reject(signal.reason);
        });
      });
      run.until = this.now;
      return stretched;
    },
    fetch: async (url, { body }) => {
      const [site, packet] = [Number(/site(\d+)/.exec(url)?.[1]), body as Uint8Array];
      const { secret, ...call } = await unsealCall(packet.subarray(28, -16));
      const mark = call.kind === "probe" ? "" : String.fromCharCode(...packet.subarray(17, 19));
      const heard: Heard = { site, at: this.now, label: [mark, packet[25]!], ...call };
      this.heard.push(heard);
      const reply = await this.scripts[site]!(heard, bytesToHex(packet.subarray(17, 25)));
      if (reply === "reset") throw new TypeError("fetch failed");
      if (reply === "silence") return new Promise(() => {});
      if (reply instanceof Response) return reply;
      const rest =
        typeof reply === "number"
          ? join(1, reply)
          : "waitMs" in reply
            ? join(1, HINT.overload, reply.waitMs / 20)
            : join(0, sealAnswer(secret!, reply, this.#salt(reply)));
      const bytes = join(2, packet.subarray(17, 25), rest) as Uint8Array<ArrayBuffer>;
      if (this.bodyMs(heard) === 0) return new Response(bytes);
      const start = async (stream: ReadableStreamDefaultController) => {
        await this.sleep(this.bodyMs(heard));
        stream.enqueue(bytes);
        stream.close();
      };
      return new Response(new ReadableStream({ start }));
    },
  };
}

export function sealAnswer(secret: Uint8Array, answer: Uint8Array, salt: Uint8Array): Uint8Array {
  const padded = join(answer, new Uint8Array(400 - answer.length));
  return join(salt, seal(kdf(secret, "hushvault v2 answer", 32, salt), padded));
}

async function unsealCall(call: Uint8Array) {
  if (call.length === 0) return { kind: "probe", message: call, secret: undefined } as const;
  const [reader, answers] = [new Reader(call), join("hushvault v2 answers")];
  const kind = reader.byte();
  if (kind === UNSEALED) return { kind: "open", secret: reader.bytes(32), message: reader.rest } as const;
  if (kind === 1) {
    const info = join("hushvault v2 open", FLEET_ID);
    const context = await SUITE.SetupRecipient(KEYS, reader.bytes(1120), { info });
    return {
      kind: "open",
      message: await context.Open(reader.rest),
      secret: await context.Export(answers, 32),
    } as const;
  }
  const [ticket, salt] = [reader.bytes(320), reader.bytes(16)];
  const message = unseal(kdf(TICKET_KEY, "hushvault v2 finish", 32, salt), reader.rest, ticket);
  return {
    kind: "finish",
    message,
    ticket: ticket.subarray(16),
    secret: kdf(TICKET_KEY, answers, 32, salt),
  } as const;
}

/**
 * A box that opens with `opened`, and meets each `finish` with the next of `verdicts`, and the last for ever.
 * A recall learns nothing from it.
 */
export function box(opened: Reply | Reply[], ...verdicts: Reply[]): Script {
  const next = (replies: Reply[]) => (replies.length > 1 ? replies.shift()! : replies[0]!);
  const opens = Array.isArray(opened) ? opened : [opened];
  return (heard) => {
    if (heard.kind === "probe") return HINT.working;
    if (heard.kind === "open" && purposeIn(heard) === 4) return ANSWER.unseen(1);
    return next(heard.kind === "open" ? opens : verdicts);
  };
}
