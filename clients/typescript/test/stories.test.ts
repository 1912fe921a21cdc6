// Random stories of one person and a hostile gateway: lost and late answers, renewals, cancels, new costs, other
// devices and restarts. No right password may cost a guess, no typed password two, and every result must be true.
// The app learns what its own writes did only from its results.
//
// `STORIES=5000` runs more seeds, and `STORY=17` one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex as hex } from "@noble/hashes/utils.js";
import type { Account, CallOptions, Outcome } from "../src/index.js";
import { COST, FakeFleet, HINT, PEPPER, credentialsWith, type Heard, type Reply } from "./fake-fleet.js";
import { newStorage } from "./troubled-phone.js";
import { Vault, idIn, isWritingTry } from "./vault.js";

const STEPS = 30;
const DEADLINE_MS = 4000;
const STRETCH_MS = 50;
const COSTS = [COST, { ...COST, passes: 2 }, { ...COST, passes: 3 }];

/** One thing that the person asked for, with all its repeats. */
type Wish = {
  name: string;
  make(account: Account, options: CallOptions): Promise<Outcome>;
  isTypo?: boolean;
  /** What it puts in force. */
  password?: string;
  key?: Uint8Array;
  /** An enrollment or a reset, which needs no current password. */
  isFree?: boolean;
  /** The app has been told that it has had no effect, and never will. */
  isVoid?: boolean;
};

class Story {
  readonly log: string[] = [];
  readonly #vault = new Vault();
  readonly #fleet = new FakeFleet([0, 1].map(() => (heard) => this.#carry(heard)));
  /** Whose each share or id is. */
  readonly #owners = new Map<string, Wish>();
  #held: Heard[] = [];
  readonly #passwords = ["plum-tree-0"];
  /** What the person has every reason to take for the password. */
  #believed = this.#passwords[0]!;
  /** The key, unless the guide says that only `recover` can show it. */
  #key?: Uint8Array;
  /** The last write that the app has asked for. */
  #latest?: Wish;
  /** One for each call. The phone's clock counts them. */
  readonly #asked: Wish[] = [];
  /** Those that ended as `unknown` on this `Account`. */
  #pending: Wish[] = [];
  /** Those that came before another device's new password. The person knows that theirs are out of date. */
  #overwritten = new Set<Wish | undefined>();
  #wish?: Wish;
  #trouble: (heard: Heard) => "calm" | "none" | "lose" | "hold" | "late" = () => "none";
  #account!: Account;
  #receipt?: string;
  /** The app leaves its receipts to the library, or else stores them itself. */
  readonly #storage?: Storage;
  #serial = 0;

  constructor(
    private readonly random: () => number,
    private readonly isForgetful: boolean,
    private readonly isSwamped: boolean,
  ) {
    if (isSwamped && random() < 0.5) this.#storage = newStorage();
    this.#fleet.seals = false;
    this.#fleet.stretchMs = STRETCH_MS;
    this.#vault.store(this.#believed, (this.#key = this.#newKey()));
  }

  async tell(): Promise<void> {
    await this.#restart();
    for (let step = 0; step < STEPS && this.#vault.guessesLeft > 0; step++) {
      if (this.isSwamped && step === 5) await this.#swamp();
      if (this.random() < 0.45) await this.#meanwhile();
      else
        await this.#ask(
          this.#pending.length > 0 && this.random() < 0.6 ? this.#pick(this.#pending) : this.#newWish(),
        );
      this.#audit();
    }
    this.#held.forEach(this.#vault.serve);
    this.#audit();
  }

  #pick<T>(choices: T[]): T {
    return choices[Math.floor(this.random() * choices.length)]!;
  }

  #newKey(): Uint8Array {
    return new Uint8Array(32).fill(++this.#serial);
  }

  #newPassword(): string {
    this.#passwords.unshift(`plum-tree-${++this.#serial}`);
    return this.#passwords[0]!;
  }

  get #truth(): { password: string; key: Uint8Array } | undefined {
    const password = this.#passwords.find((password) => this.#vault.keyUnder(password));
    return password === undefined ? undefined : { password, key: this.#vault.keyUnder(password)! };
  }

  /** A person who knows of a new password no longer recovers with the old one, or sets it. They may still repeat a write. */
  #learn(password = this.#believed): void {
    if (password === this.#believed) return;
    this.#believed = password;
    this.#pending = this.#pending.filter(
      ({ name, isTypo, isFree }) => isTypo || !(isFree || name.startsWith("recover")),
    );
  }

  #newWish(): Wish {
    const isTypo = this.random() < 0.2;
    const [believed, key] = [this.#believed, this.#newKey()];
    const typed = isTypo ? `typo-${this.#serial}` : believed;
    const wish = (name: string, make: Wish["make"]): Wish => ({ name: `${name} ${typed}`, make, isTypo });
    const free = (name: string, make: Wish["make"]): Wish => ({
      name: `${name} ${believed}`,
      make,
      isFree: true,
    });
    const recover = () => wish("recover", (account, options) => account.recover(typed, options));
    const change = (next = this.#newPassword()) => ({
      ...wish(`change to ${next} from`, (account, options) => account.changePassword(typed, next, options)),
      password: next,
    });
    const replace = () => ({
      ...wish(`key ${key[0]} under`, (account, options) => account.replaceKey(typed, key, options)),
      key,
    });
    const erase = () => wish("erase", (account, options) => account.erase(typed, options));
    const enroll = () => ({
      ...free(`enroll ${key[0]}`, (account, options) => account.enroll(believed, key, options)),
      password: believed,
      key,
    });
    const reset = (password = believed, held = this.#truth!.key) => ({
      ...free(`reset ${held[0]} to ${password} from`, (account, options) =>
        account.resetPassword(held, password, options),
      ),
      password,
      key: held,
    });
    const forget = () => reset(this.#newPassword());
    const resets = this.isForgetful ? [reset, forget, forget, forget] : [reset];
    const kinds = this.#vault.record
      ? [recover, recover, change, change, change, replace, replace, erase, ...resets]
      : [enroll, enroll, recover];
    const chosen = this.#pick(kinds)();
    return this.#pending.find(({ name }) => name === chosen.name) ?? chosen;
  }

  async #meanwhile(): Promise<void> {
    const [vault, fleet] = [this.#vault, this.#fleet];
    const rival = (isNewPassword: boolean) => {
      const truth = this.#truth;
      if (!truth) return;
      const password = isNewPassword ? this.#newPassword() : truth.password;
      vault.store(password, this.#newKey(), this.#pick(COSTS));
      this.#key = undefined;
      if (!isNewPassword) return;
      this.#overwritten = new Set(vault.done.map((id) => this.#owners.get(id)));
      this.#learn(password);
    };
    const [name, happen] = this.#pick(
      Object.entries({
        renewal: () => this.#account.renew(credentialsWith(PEPPER)),
        preparation: () => fleet.run(this.#account.prepare()),
        "an hour": () => fleet.run(fleet.sleep(3600_000)).then(() => vault.era++),
        reopening: () => vault.era++,
        delivery: () => this.#deliver(),
        "rival key": () => rival(false),
        "rival password": () => rival(true),
        "rival guess": () => vault.wrong.push("rival"),
        restart: () => this.#restart(),
      }),
    );
    this.log.push(name);
    await happen();
  }

  #deliver(): void {
    if (this.#held.length > 0) this.#vault.serve(this.#pick(this.#held));
  }

  /** A dozen writes or more are held back, across restarts. Then one of them arrives. */
  async #swamp(): Promise<void> {
    const from = this.#held.length;
    const held = () =>
      this.#held.slice(from).filter((it) => isWritingTry(it) || this.#owners.get(idIn(it))!.isFree);
    while (new Set(held().map(idIn)).size < 12) {
      if (!this.#vault.record) this.#vault.store(this.#believed, (this.#key = this.#newKey()));
      const wish = this.#newWish();
      if (wish.isTypo || wish.name.startsWith("recover")) continue;
      await this.#ask(wish, true);
      if (this.random() < 0.5) await this.#restart();
    }
    this.#vault.serve(this.random() < 0.5 ? held()[0]! : this.#pick(held()));
  }

  async #restart(): Promise<void> {
    const onReceipt = (receipt: string) => void (this.#receipt = receipt);
    const place = this.#storage
      ? { keepReceiptsIn: this.#storage }
      : { onReceipt, storedReceipt: this.isSwamped ? this.#receipt : undefined };
    this.#account = this.#fleet.account({ deadlineMs: DEADLINE_MS, ...place }, this.#pick(COSTS), COST);
    this.#pending = [];
    const [receipt, wish] = [this.#storage ? this.#account.receipt : this.#receipt, this.#latest];
    // An account that has its receipt needs no `resume`.
    if (!receipt || (this.isSwamped && this.random() < 0.5)) return;
    this.#trouble = this.#pick([() => "none" as const, () => "none" as const, () => "lose" as const]);
    const guessesBefore = this.#vault.guessesLeft;
    const outcome = await this.#fleet.run(this.#account.resume(receipt));
    this.#hear(`resume ${wish?.name}`, outcome, wish, guessesBefore);
  }

  async #ask(wish: Wish, isHeld = false): Promise<void> {
    const fleet = this.#fleet;
    if (wish.name.startsWith("enroll")) this.#key = undefined;
    const fault = this.#pick(["none", "none", "lose", "lose", "hold", "late"] as const);
    const isStruck = this.#pick([
      isWritingTry,
      isWritingTry,
      ({ kind }: Heard) => kind === "finish",
      () => this.random() < 0.7,
    ]);
    [this.#wish, this.#trouble] = [wish, (heard) => (isStruck(heard) ? fault : "none")];
    if (isHeld)
      this.#trouble = (heard) =>
        isWritingTry(heard) || (wish.isFree && heard.kind === "finish") ? "hold" : "calm";
    const [stop, end] = [
      new AbortController(),
      this.#pick(["wait", "wait", "wait", "wait", "cancel", "crash"]),
    ];
    if (end !== "wait") void fleet.sleep(this.random() * 400).then(() => stop.abort());
    const [startedAt, guessesBefore, stretches] = [
      fleet.now,
      this.#vault.guessesLeft,
      fleet.stretched.length,
    ];
    const [earlier, date] = [this.#latest, this.#asked.push(wish)];
    Date.now = () => date;
    if (!wish.name.startsWith("recover")) this.#latest = wish;
    const outcome = await fleet.run(wish.make(this.#account, stop));
    const stretchingMs = STRETCH_MS * (fleet.stretched.length - stretches);
    assert.ok(fleet.now - startedAt <= DEADLINE_MS + stretchingMs + 1, "the call outlasted its deadline");
    if (end === "crash") {
      this.log.push(`${wish.name} (${fault}), and a crash`);
      return this.#restart();
    }
    const wasPending = this.#pending.includes(wish);
    this.#pending = this.#pending.filter((other) => other !== wish);
    const obstacle = "obstacle" in outcome ? outcome.obstacle : undefined;
    // A write that another has followed is over, and to ask again is to ask for a new one.
    const isDone = this.#vault.done.some((id) => this.#owners.get(id) === wish);
    const isOver =
      /maybe_changed|own_change/.test(obstacle ?? "") && isDone && /^(enroll|key|reset)/.test(wish.name);
    if (obstacle === "earlier_change") {
      assert.ok(
        this.#vault.done.some((id) => this.#owners.get(id) === earlier),
        "the last write had no effect",
      );
      this.#tookEffect(earlier);
    }
    if (outcome.result === "unknown" && !isOver) this.#pending.push(wish);
    this.#hear(`${wish.name} (${fault}, ${end})`, outcome, wish, guessesBefore);
    if (wasPending && !isHeld && fault === "none" && end === "wait" && outcome.result === "unknown") {
      assert.match(
        obstacle!,
        /overtaken|earlier_change|own_change|maybe_changed/,
        "a repeat on a good network learned nothing",
      );
    }
  }

  #hear(what: string, outcome: Outcome, wish: Wish | undefined, guessesBefore: number): void {
    const [vault, obstacle] = [this.#vault, "obstacle" in outcome ? outcome.obstacle : ""];
    this.log.push(`${what}: ${outcome.result} ${obstacle}`);
    this.#receipt = this.#account.receipt;
    if ("guessesLeft" in outcome) {
      assert.ok(
        vault.guessesLeft <= outcome.guessesLeft && outcome.guessesLeft <= guessesBefore,
        "the count is false",
      );
    }
    if (this.#storage && this.random() < 0.7) this.#account.acknowledge();
    if (obstacle.includes("_change")) this.#key = undefined;
    const { passwordSetAt } = this.#account;
    if (passwordSetAt) this.#tookEffect(this.#asked[passwordSetAt - 1]);
    assert.ok(obstacle !== "own_change" || this.#truth, "an erased account is said to have a password");
    // The app names no password then. The person resets it, or asks their other device.
    if (obstacle === "maybe_changed" && this.#truth) {
      const isUnnamed = (id: string) => id === "rival" || this.#owners.get(id)!.name.startsWith("enroll");
      assert.ok(vault.done.slice(1).some(isUnnamed), "the person must choose among their own passwords");
      this.#learn(this.#truth?.password);
    }
    switch (outcome.result) {
      case "key":
        this.#key = outcome.key;
        assert.ok(this.#keys.has(hex(outcome.key)), "that key was not in force during the call");
        break;
      case "wrong":
        assert.ok(
          vault.wrong.some((id) => this.#owners.get(id) === wish),
          "no guess was counted",
        );
        break;
      case "changed":
      case "erased":
      case "enrolled": {
        const last = this.#owners.get(vault.done.findLast((id) => id !== "rival")!);
        // Two resets with one key and one new password are one request, whatever the person believed at the time.
        const requestOf = (it?: Wish) => (it?.name.startsWith("reset") ? it.name.split(" from ")[0] : it);
        assert.ok(
          last === wish || (requestOf(last) === requestOf(wish) && this.#truth?.password === wish!.password),
          "it is not the last of this phone's writes to have taken effect",
        );
        this.#pending = [];
        // A change of password may have carried a new key along, and has ended the receipt.
        this.#key = undefined;
        this.#tookEffect(wish, wish);
        break;
      }
      case "locked":
        assert.equal(vault.guessesLeft, 0);
        break;
      case "unknown":
        break;
      default:
        if (wish) wish.isVoid = true;
    }
    const truth = this.#truth;
    if (this.#receipt || !truth || vault.guessesLeft === 0) return;
    assert.equal(this.#believed, truth.password, "the app has missed a new password");
    assert.equal((this.#key ?? truth.key)[0], truth.key[0], "the app has missed a new key");
  }

  #tookEffect(newPassword?: Wish, newKey?: Wish): void {
    if (!this.#overwritten.has(newPassword)) this.#learn(newPassword?.password);
    const { done } = this.#vault;
    const isSince = done.slice(done.lastIndexOf("rival")).some((id) => this.#owners.get(id) === newKey);
    if (newKey && isSince) this.#key = newKey.key;
  }

  /** Those that the record has had since the present wish's call began. */
  readonly #keys = new Set<string>();

  async #carry(heard: Heard): Promise<Reply> {
    const [vault, fleet] = [this.#vault, this.#fleet];
    if (heard.kind === "probe") return HINT.working;
    if (heard.kind === "finish" && !this.#owners.has(idIn(heard))) this.#owners.set(idIn(heard), this.#wish!);
    const trouble = this.#trouble(heard);
    if (heard.kind === "finish") this.#held.push(heard);
    if (trouble === "hold") return "silence";
    if (trouble !== "calm" && this.random() < 0.15) this.#deliver();
    const answer = vault.serve(heard);
    if (answer instanceof Uint8Array && answer[0] === 2) this.#keys.add(hex(this.#truth!.key));
    await fleet.sleep(this.random() * (trouble === "late" ? 2 * DEADLINE_MS : 100));
    return trouble === "lose" ? this.#pick<Reply>(["silence", "reset", HINT.noMajority]) : answer;
  }

  #audit(): void {
    this.#keys.clear();
    const ownersOf = (ids: string[]) => ids.filter((id) => id !== "rival").map((id) => this.#owners.get(id)!);
    const [charged, done] = [ownersOf(this.#vault.wrong), ownersOf(this.#vault.done)];
    for (const wish of charged) assert.ok(wish.isTypo, `a right password cost a guess: ${wish.name}`);
    for (const wish of [...charged, ...done])
      assert.ok(!wish.isVoid, `it had an effect after all: ${wish.name}`);
    assert.equal(new Set(charged).size, charged.length, "a typed password cost two guesses");
    assert.equal(new Set(done).size, done.length, "a write took effect twice");
  }
}

/** Mulberry32. */
function seeded(state: number): () => number {
  return () => {
    state = (state + 0x6d2b79f5) | 0;
    let mixed = Math.imul(state ^ (state >>> 15), state | 1);
    mixed ^= mixed + Math.imul(mixed ^ (mixed >>> 7), mixed | 61);
    return ((mixed ^ (mixed >>> 14)) >>> 0) / 2 ** 32;
  };
}

test("in random stories no right password costs a guess, no typed one costs two, and every result is true", () =>
  tellStories(false));

test("nor in those of a person who often resets to a new password", () => tellStories(true));

test("nor in those with a dozen writes in doubt, of an app that need not resume", () =>
  tellStories(true, true));

async function tellStories(isForgetful: boolean, isSwamped = false): Promise<void> {
  const { STORY, STORIES = STORY ? 1 : 40 } = process.env;
  for (let seed = Number(STORY ?? 0), left = Number(STORIES); left-- > 0; seed++) {
    // The client's jitter is part of the story. This file has a process to itself.
    Math.random = seeded(seed);
    const story = new Story(Math.random, isForgetful, isSwamped);
    await story.tell().catch((cause) => {
      throw new Error(`story ${seed}: ${cause.message}\n${story.log.join("\n")}`, { cause });
    });
  }
}
