// Section 9 of docs/protocol.md: the rules that keep the promises, whatever the gateways do.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Attempt, fromTrueFleet, type Sealed } from "./attempt.js";
import type { Call } from "./call.js";
import { Courier } from "./courier.js";
import type { Settings } from "./options.js";
import { OBSTACLES, Stop, objected, recovered, type Failure, type Outcome } from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import type { Credentials } from "./protocol/credentials.js";
import {
  isSameCost,
  isValidCost,
  liesWithin,
  type Fleet,
  type Owner,
  type Stretching,
} from "./protocol/fleet.js";
import type { Answer } from "./protocol/messages.js";
import { Secrets, jobFor, type Job } from "./protocol/password.js";
import { join } from "./protocol/primitives.js";
import { Tickets, type Opened } from "./tickets.js";
import type { Field, Typing } from "./typing.js";

const GUESSES = 10;
/** A false box gets one uncounted guess for each share that is answered, so a try answers no more. */
const MOST_FINISHES = 4;

/** What the app has asked for. Its functions get the stretched forms of the passwords that it has. */
export type Request = {
  name: string;
  purpose: "exchange" | "write";
  current?: string;
  next?: string;
  key?: Uint8Array;
  attempt(passwords: Passwords): Attempt;
  /** Makes a second attempt out of the key that the first one recovered. */
  withKey?(passwords: Passwords, key: Uint8Array, version: number): Attempt;
};

type Passwords = { current?: Secrets; next?: Secrets };

export class Session {
  readonly owner: Owner;
  readonly #courier: Courier;
  readonly #tickets: Tickets;
  #credentials: Credentials;
  /** The cost to stretch the current password at, as far as is known. */
  #recordCost: Stretching;
  /** The shares of this phone's wrong tries since its last right one. */
  #wrong: Uint8Array[] = [];
  /** Attempts that ended as `unknown`. The same request takes its attempt up again, at no second guess. */
  readonly #doubted = new Map<string, Attempt>();

  constructor(
    private readonly platform: Platform,
    private readonly fleet: Fleet,
    private readonly settings: Settings,
    account: string,
    credentials: Credentials,
    private readonly stretch: Typing["take"],
  ) {
    this.owner = { fleet: fleet.id, account };
    this.#courier = new Courier(platform, fleet, settings);
    this.#tickets = new Tickets(platform, fleet, account, this.#courier);
    [this.#credentials, this.#recordCost] = [credentials, fleet.stretching];
  }

  renew(credentials: Credentials): void {
    this.#credentials = credentials;
    // A ticket stands for the token that it was opened with.
    this.#tickets.drop();
  }

  /** What a call would stretch for this text, as far as is known. It changes nothing. */
  jobFor(field: Field, text: string): Job {
    const cost = field === "current" ? this.#recordCost : this.fleet.stretching;
    return jobFor(text, this.owner, cost, this.#credentials.pepper);
  }

  /** It keeps no failure: `no_account` is true of the moment when it was asked, and not of a later try. */
  async prepare(call: Call): Promise<void> {
    let opened = await this.#open("exchange", call).catch(toFailure);
    if ("result" in opened && opened.result === "no_account")
      opened = await this.#open("write", call).catch(toFailure);
    if (!("result" in opened)) await this.#courier.measure(this.#credentials, call).catch(toFailure);
  }

  async lookOut(call: Call): Promise<void> {
    await this.#courier.lookOut(this.#credentials, call).catch(toFailure);
  }

  async status(call: Call): Promise<Outcome> {
    const answer = await this.#tickets.open("status", this.#credentials, call).catch(toFailure);
    return "guessesLeft" in answer
      ? { result: "active", guessesLeft: answer.guessesLeft }
      : (answer as Failure);
  }

  async carryOut(request: Request, call: Call): Promise<Outcome> {
    let intent: string | undefined;
    let attempt: Attempt | undefined;
    try {
      const passwords = await this.#stretchWhileOpening(request, call);
      intent = intentOf(request, passwords);
      attempt = this.#doubted.get(intent) ?? request.attempt(passwords);
      this.#doubted.delete(intent);
      const { outcome, version } = await this.#settle(attempt, call);
      if (outcome.result !== "key" || !request.withKey) return outcome;
      attempt = request.withKey(passwords, outcome.key, version!);
      outcome.key.fill(0);
      call.restartDeadline();
      return (await this.#settle(attempt, call)).outcome;
    } catch (error) {
      const failure = toFailure(error, Boolean(attempt?.inDoubt));
      if (failure.result === "locked") this.#forgetTheRecord();
      if (failure.result === "unknown") this.#remember(intent!, attempt!, failure.obstacle === "overtaken");
      return failure;
    }
  }

  async #stretchWhileOpening(request: Request, call: Call): Promise<Passwords> {
    const opening = this.#open(request.purpose, call);
    opening.catch(() => {}); // It is awaited below, unless the call ends first.
    const { pepper } = this.#credentials;
    const stretch = async (field: Field, typed: string | undefined, cost: Stretching) => {
      if (typed === undefined) return undefined;
      await call.waitFor("no_worker", async (signal) => this.platform.loaded?.(signal));
      const job = jobFor(typed, this.owner, cost, pepper);
      const stretched = call.outsideDeadline((signal) => this.stretch(field, job, signal));
      return new Secrets(await stretched.finally(() => job.password.fill(0)), cost, pepper);
    };
    const next = await stretch("new", request.next, this.fleet.stretching);
    const current = await stretch("current", request.current, this.#recordCost);
    // An attempt in doubt speaks first: the record may be gone only because that attempt erased it.
    if (this.#doubted.has(intentOf(request, { current, next }))) return { current, next };
    const opened = await opening;
    if (!current || opened.kind !== "exchange" || isSameCost(opened.cost, current.cost))
      return { current, next };
    if (this.#accepts(opened.cost))
      return { current: await stretch("current", request.current, opened.cost), next };
    this.#tickets.drop();
    throw new Stop("cost");
  }

  async #open(purpose: "exchange" | "write", call: Call): Promise<Opened> {
    const opened = await this.#tickets.obtain(purpose, this.#credentials, call);
    if (opened.kind === "exchange" && this.#accepts(opened.cost)) this.#recordCost = opened.cost;
    return opened;
  }

  #accepts(cost: Stretching): boolean {
    const isAllowed =
      isValidCost(cost) && liesWithin(cost, this.fleet.leastStretching, this.settings.mostCost);
    return isAllowed || isSameCost(cost, this.fleet.stretching);
  }

  /** Sends the attempt until an answer settles it, or throws a `Stop`. */
  async #settle(attempt: Attempt, call: Call): Promise<{ outcome: Outcome; version?: number }> {
    let resent = attempt.last;
    // A reset answers no share, and goes on until its deadline.
    for (let finishes = 0; finishes < MOST_FINISHES || attempt.deed.kind === "reset"; finishes++) {
      const sealed = resent ?? (await this.#seal(attempt, call));
      const answer = await this.#courier.deliver(sealed.call, this.#credentials, call, () => {
        if (attempt.last !== sealed) [attempt.last, attempt.inDoubt] = [sealed, attempt.inDoubt + 1];
        for (const earlier of this.#doubted.values()) earlier.isFollowed ||= attempt.writes;
      });
      resent = undefined;
      if (
        attempt.deed.kind === "enroll" &&
        answer.kind === "vacant" &&
        answer.version > attempt.deed.version
      ) {
        // Every copy so far names an earlier version, and versions only rise.
        [attempt.deed.version, attempt.inDoubt] = [answer.version, 0];
        continue;
      }
      const outcome = this.#read(attempt, sealed, answer);
      if (outcome) return { outcome, version: sealed.version };
      this.#tickets.drop();
      if (finishes > 0) await this.#tickets.waitOutLag(finishes - 1, call);
    }
    throw new Stop("overtaken");
  }

  async #seal(attempt: Attempt, call: Call): Promise<Sealed> {
    let opened: Opened;
    try {
      opened = await this.#open(attempt.purpose, call);
    } catch (stop) {
      // This try may be the very one that locked the account, which only its `Finish` can hear.
      const isLocked = stop instanceof Stop && typeof stop.why !== "string" && stop.why.result === "locked";
      if (isLocked && attempt.deed.kind === "try" && attempt.last) return attempt.last;
      throw stop;
    }
    try {
      // Every `Finish` passes here, under whichever ticket, so no retry gets round this.
      if (!attempt.mayTouch(opened)) throw new Stop("other_pepper");
      return attempt.seal(opened, this.owner.account, this.#wrong);
    } catch (stop) {
      this.#tickets.drop();
      throw stop;
    }
  }

  /** Gives an outcome only for an answer that every box would give from now on. Without one, open again. */
  #read({ deed, inDoubt, isFollowed }: Attempt, { proved }: Sealed, answer: Answer): Outcome | undefined {
    if (isFollowed && (answer.kind === "changed" || answer.kind === "enrolled")) {
      // It has taken effect, but perhaps before the other write. Its key need not be the one in force.
      this.#tickets.drop();
      return toFailure(new Stop("overtaken"), true);
    }
    const asked = deed.kind === "try" ? deed.aim.kind : deed.kind;
    switch (answer.kind) {
      case "key":
        if (asked !== "recover") return undefined;
        this.#wrong = [];
        return recovered(this.#keyIn(answer, proved), answer.guessesLeft);
      case "wrong":
        if (deed.kind !== "try") return undefined;
        this.#wrong = [...this.#wrong, deed.exchange.share].slice(0, GUESSES - 1);
        return { result: "wrong", guessesLeft: answer.guessesLeft };
      case "changed":
        if (asked !== "change" && asked !== "erase" && asked !== "reset") return undefined;
        this.#forgetTheRecord();
        return { result: asked === "erase" ? "erased" : "changed" };
      case "enrolled":
        if (asked !== "enroll") return undefined;
        this.#forgetTheRecord();
        return { result: "enrolled", guessesLeft: answer.guessesLeft };
      case "exists":
        return asked === "enroll" ? { result: "exists" } : undefined;
      case "no_account":
      case "invalid":
        this.#tickets.drop();
        // No copy of this reset has taken effect, and each names this version or one that is gone.
        if (answer.kind === "invalid" && answer.objection === "other_key") return objected(answer.objection);
        // These speak for this `Finish` alone. An earlier one, under another ticket, may have done more.
        if (inDoubt > 1) throw new Stop("overtaken");
        if (answer.kind === "invalid") return objected(answer.objection);
        this.#forgetTheRecord();
        return { result: "no_account" };
      case "locked":
        throw new Stop({ result: "locked" });
      case "allowance_spent":
        throw new Stop(answer.kind);
      default:
        return undefined;
    }
  }

  #keyIn({ proof, parcel }: Extract<Answer, { kind: "key" }>, proved: Sealed["proved"]): Uint8Array {
    return fromTrueFleet(() => proved!.openParcel(proof, parcel));
  }

  #remember(intent: string, attempt: Attempt, wasOvertaken: boolean): void {
    // A change that names a version that is gone could never be taken up again.
    if (wasOvertaken && attempt.deed.kind === "try" && attempt.deed.onlyFrom !== undefined) return;
    const [oldest] = this.#doubted.keys();
    if (this.#doubted.size === GUESSES) this.#doubted.delete(oldest!);
    this.#doubted.set(intent, attempt);
  }

  /** An old attempt, taken up again, would hear what it did to the old record and not to the new one. */
  #forgetTheRecord(): void {
    this.#tickets.drop();
    this.#doubted.clear();
    [this.#wrong, this.#recordCost] = [[], this.fleet.stretching];
  }
}

/** The same for two requests with the same name, passwords and key. */
function intentOf({ name, key }: Request, { current, next }: Passwords): string {
  return bytesToHex(sha256(join(name, 0, current?.fingerprint ?? "", next?.fingerprint ?? "", key ?? "")));
}

/** The only way to `refused`. Once a `Finish` has left, nothing but `locked` proves that it no longer matters. */
function toFailure(error: unknown, inDoubt = false): Failure {
  if (!(error instanceof Stop)) throw error;
  const { why } = error;
  if (typeof why !== "string") {
    if (!inDoubt || why.result === "locked") return why;
    return toFailure(new Stop(why.result === "denied" ? "credentials" : "overtaken"), true);
  }
  if (["bad_pass", "credentials", "other_pepper"].includes(why) && !inDoubt)
    return { result: "denied", reason: OBSTACLES[why] };
  return { result: inDoubt ? "unknown" : "refused", obstacle: why, reason: OBSTACLES[why] };
}
