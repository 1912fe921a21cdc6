// Section 9 of docs/protocol.md: the rules that keep the promises, whatever the gateways do.

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Attempt, fromTrueFleet, type Sealed, type Try } from "./attempt.js";
import { CallEnded, type Call } from "./call.js";
import { Courier } from "./courier.js";
import { Doubts, type Intent } from "./doubts.js";
import type { Settings } from "./options.js";
import {
  OBSTACLES,
  Stop,
  objected,
  recovered,
  type Failure,
  type News,
  type Outcome,
  type Wrong,
} from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import type { Credentials } from "./protocol/credentials.js";
import {
  isSameCost,
  isValidCost,
  liesWithin,
  orDearer,
  type Fleet,
  type Owner,
  type Stretching,
} from "./protocol/fleet.js";
import type { Answer } from "./protocol/messages.js";
import { EMPTY, Secrets, jobFor, newTerms, termsShown, type Job, type Terms } from "./protocol/password.js";
import type { Pepper } from "./protocol/pepper.js";
import { join } from "./protocol/primitives.js";
import { encodeReceipt, type Entry } from "./protocol/receipt.js";
import { normalised } from "./protocol/spelling.js";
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

/** The request in progress. */
type Run = Passwords & {
  request: Request;
  call: Call;
  calledAt: number;
  intent: Intent;
  /** The app may renew its credentials in the middle of a call. */
  pepper?: Pepper;
  /** It takes up an attempt that ended as `unknown`. */
  isRepeat: boolean;
  /** How many have left since a box last proved that it has the record. A fresh `x` earns no more. */
  finishes: number;
};

/** How an attempt ends. A try that is `dead` has had no effect and never will, so a fresh `x` is no second guess. */
type Ending = Outcome | { result: "dead" };

export class Session {
  readonly owner: Owner;
  readonly #courier: Courier;
  readonly #tickets: Tickets;
  #credentials: Credentials;
  /** The terms to stretch the current password on, as far as is known. */
  #recordTerms: Terms;
  /** The shares of this phone's wrong tries since its last right one. */
  #wrong: Uint8Array[] = [];
  readonly #doubts = new Doubts();
  /** What the latest call has found of the writes in doubt. */
  news: News = {};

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
    [this.#credentials, this.#recordTerms] = [credentials, newTerms(fleet.stretching)];
  }

  renew(credentials: Credentials): void {
    this.#credentials = credentials;
    // A ticket stands for the token that it was opened with.
    this.#tickets.drop();
  }

  /** What a call would stretch for this text, as far as is known. It changes nothing. */
  jobFor(field: Field, text: string): Job {
    const { cost, spelling } = field === "current" ? this.#recordTerms : newTerms(this.#newCost);
    return jobFor(text, this.owner, cost, this.#credentials.pepper, spelling);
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
    this.#doubts.begins();
    const answer = await this.#tickets.open("status", this.#credentials, call).catch(toFailure);
    return "guessesLeft" in answer
      ? { result: "active", guessesLeft: answer.guessesLeft }
      : (answer as Failure);
  }

  get receipt(): string | undefined {
    const { entries } = this.#doubts;
    return entries.length > 0 ? encodeReceipt(entries, this.owner) : undefined;
  }

  async resume(entries: Entry[], call: Call): Promise<Outcome> {
    this.#doubts.begins();
    this.#doubts.adopt(entries);
    // A receipt without the latest write cannot show that it had no effect. It may have been an enrollment.
    const staysInDoubt = !this.#doubts.hasLatest;
    try {
      const { done, notYetAt, wrong } = await this.#recallAll(call);
      if (wrong) return wrong;
      const latest = done.find(({ isLatest }) => isLatest);
      if (latest) return this.#wrote({ result: latest.kind === "erase" ? "erased" : "changed" });
      const isAlive = notYetAt !== undefined;
      const obstacle = done.length > 0 ? "earlier_change" : isAlive ? "not_yet" : "overtaken";
      return toFailure(new Stop(obstacle), staysInDoubt || isAlive);
    } catch (error) {
      return this.#failed(error, true);
    }
  }

  /**
   * One write's fate does not say which password is in force. So a resumption recalls every write in the receipt, and
   * so does any call that has `found` one to have taken effect. They stay in the receipt until all are known.
   */
  async #recallAll(
    call: Call,
    found?: Entry[],
  ): Promise<{ done: Entry[]; notYetAt?: number; wrong?: Wrong }> {
    const [done, kept, knowsLatest] = [found ?? [], new Map<Entry, number>(), this.#doubts.hasLatest];
    const entries = this.#doubts.entries.reverse();
    let wrong: Wrong | undefined;
    for (const entry of entries.filter((it) => !done.includes(it))) {
      const fate = await this.#tickets.recall(entry, this.#credentials, call);
      // Behind a live write, a dead one may be what the app asks about. It stays, so the next try is refused.
      const mayBeMeant = !found && kept.size > 0 && !knowsLatest;
      if (fate.kind === "changed") done.push(entry);
      else if (fate.kind === "unseen" && (mayBeMeant || fate.version <= entry.version))
        kept.set(entry, Math.min(entry.version, fate.version));
      else if (fate.kind === "wrong" && entry.isLatest && !found)
        wrong = await this.#latestWasWrong(entry, fate.guessesLeft, call);
      else this.#strike(entry, fate.kind);
      if (wrong?.guessesLeft === 0) break;
    }
    if (wrong) {
      this.#strike(entries[0]!, "wrong");
      this.#doubts.reportedWrong(entries[0]!);
    }
    this.news = this.#doubts.takeNews(done);
    // The password of the lowest of these versions still holds.
    const versions = this.#doubts.entries.flatMap((entry) => kept.get(entry) ?? []);
    const notYetAt = versions.length > 0 ? Math.min(...versions) : undefined;
    this.#doubts.resumedAt = notYetAt ?? (wrong && this.#doubts.resumedAt);
    return { done, wrong, notYetAt };
  }

  async #latestWasWrong(entry: Entry, guessesLeft: number, call: Call): Promise<Wrong> {
    // Its password may have become the right one since.
    const isOutdated =
      guessesLeft > 0 && ((await this.#presentVersion({ call })) > entry.version || entry.isResent);
    return { result: "wrong", guessesLeft, ...(isOutdated && { isOutdated }) };
  }

  async carryOut(request: Request, call: Call): Promise<Outcome> {
    const [{ pepper }, calledAt] = [this.#credentials, this.platform.date?.() ?? Date.now()];
    const intent = intentOf(request, pepper);
    const isInDoubt = () => this.#doubts.attemptFor(intent) !== undefined;
    this.#doubts.begins(intent);
    // An older ticket could pass it off as earlier than a reset that ended before it, whose password would then stay.
    if (request.name === "reset" || request.name === "repair") this.#tickets.drop();
    try {
      return await this.#run({ request, call, calledAt, intent, pepper, isRepeat: isInDoubt(), finishes: 0 });
    } catch (error) {
      // The write may have put its ticket out of date.
      if (this.#doubts.attemptFor(intent)?.writes) this.#tickets.drop();
      return this.#failed(error, isInDoubt());
    }
  }

  async #run(run: Run): Promise<Outcome> {
    const { request } = run;
    let attempt = this.#doubts.attemptFor(run.intent);
    // It may be cut off before its write leaves, and `resume` must not then give it another's result.
    if (request.name !== "recover" && (!attempt || attempt.isDated) && this.#doubts.hasLatest) {
      this.#doubts.unmark();
      await run.call.race(this.#handOverReceipt());
    }
    for (;;) {
      attempt ??= request.attempt(await this.#stretchWhileOpening(run));
      const ending = await this.#settle(attempt, run);
      if (ending.result === "dead") {
        attempt = undefined;
      } else if (ending.result === "key" && request.withKey) {
        try {
          run.current = (attempt.deed as Try).password;
          await this.#stretchNew(run);
          [attempt, run.finishes] = [request.withKey(run, ending.key, attempt.last!.version!), 0];
        } finally {
          ending.key.fill(0);
        }
      } else {
        return ending;
      }
    }
  }

  async #handOverReceipt(): Promise<void> {
    if (this.receipt) await this.settings.onReceipt?.(this.receipt);
  }

  async #stretchWhileOpening(run: Run): Promise<Passwords> {
    const opening = this.#open(run.request.purpose, run.call, run.request.current === undefined);
    opening.catch(() => {}); // It is awaited below, unless the call ends first.
    await this.#stretchNew(run);
    run.current ??= await this.#stretch("current", this.#recordTerms, run);
    const opened = await opening;
    if (!run.current || opened.kind !== "exchange") return run;
    if (!this.#accepts(opened.cost)) {
      this.#tickets.drop();
      throw new Stop("cost");
    }
    const [terms, typed] = [termsShown(opened, run.pepper), run.request.current!];
    if (normalised(typed, terms.spelling) === "") {
      this.#tickets.drop();
      throw new Stop({ result: "invalid", reason: EMPTY });
    }
    run.current = run.current.on(terms, typed) ?? (await this.#stretch("current", terms, run));
    return run;
  }

  /** Gateways can keep a later file from the phone, and that must not make the record cheaper to guess at. */
  get #newCost(): Stretching {
    return orDearer(this.fleet.stretching, this.#recordTerms.cost);
  }

  async #stretchNew(run: Run): Promise<Secrets | undefined> {
    if (run.next && isSameCost(run.next.cost, this.#newCost)) return run.next;
    return (run.next = await this.#stretch("new", newTerms(this.#newCost), run));
  }

  async #stretch(
    field: Field,
    { cost, spelling }: Terms,
    { request, call, pepper }: Run,
  ): Promise<Secrets | undefined> {
    const typed = field === "new" ? request.next : request.current;
    if (typed === undefined) return undefined;
    await call.waitFor("no_worker", async (signal) => this.platform.loaded?.(signal));
    const job = jobFor(typed, this.owner, cost, pepper, spelling);
    const stretched = call.outsideDeadline((signal) => this.stretch(field, job, signal));
    return new Secrets(await stretched.finally(() => job.password.fill(0)), cost, pepper, spelling);
  }

  async #open(purpose: "exchange" | "write", call: Call, isNoGuess = false): Promise<Opened> {
    const opened = await this.#tickets.obtain(purpose, this.#credentials, call, isNoGuess);
    if (opened.kind === "exchange" && this.#accepts(opened.cost))
      this.#recordTerms = termsShown(opened, this.#credentials.pepper);
    return opened;
  }

  #accepts(cost: Stretching): boolean {
    const isAllowed =
      isValidCost(cost) && liesWithin(cost, this.fleet.leastStretching, this.settings.mostCost);
    return isAllowed || isSameCost(cost, this.fleet.stretching);
  }

  /** Sends the attempt until an answer settles it, or throws a `Stop`. */
  async #settle(attempt: Attempt, run: Run): Promise<Ending> {
    const { deed } = attempt;
    // A box would say the same to the old `Finish`, but with the count of that day, and not whether it is dead.
    const recalled = attempt.last && attempt.purpose === "exchange" && (await this.#recall(attempt, run));
    if (recalled) return recalled;
    // A reset answers no share, and goes on until its deadline.
    for (let agains = 0; run.finishes < MOST_FINISHES || deed.kind === "reset"; agains++) {
      // A repeat seals anew too. A gateway may have kept an answer to the old `Finish`, and a reset's could count as
      // before a write that ended before this repeat began.
      const sealed = await this.#seal(attempt, run);
      if ("result" in sealed) return sealed;
      // If the record has moved on, no box lags, and to wait would only lose the next race too.
      if ((sealed.version ?? 0) > (attempt.last?.version ?? 0)) agains = 0;
      run.finishes += 1;
      const answer = await this.#courier.deliver(sealed.call, this.#credentials, run.call, async () => {
        attempt.calledAt = run.calledAt;
        this.#doubts.leaves(run.intent, attempt, sealed);
        if (attempt.writes) await this.#handOverReceipt();
      });
      if (deed.kind === "enroll" && answer.kind === "vacant" && answer.version > deed.version) {
        // Every copy so far names an earlier version, and versions only rise.
        [deed.version, attempt.inDoubt] = [answer.version, 0];
        attempt.foundUnseenAt(answer.version);
        this.#doubts.forget(attempt);
        continue;
      }
      // This speaks for one `Finish` alone. An earlier one, under another ticket, may have done more.
      if (deed.kind === "try" && answer.kind === "no_account" && attempt.inDoubt > 1)
        return this.#overtaken(attempt, run);
      const isAtTheLimit = answer.kind === "invalid" && answer.objection === "too_many_changes";
      if (deed.kind === "try" && isAtTheLimit && attempt.inDoubt > 1) {
        // Every copy under this version has the same flaw, and a recall shows whether an earlier one did more.
        const recalled = await this.#recall(attempt, run);
        if (recalled) return recalled;
        attempt.inDoubt = 1;
      }
      const outcome = await this.#take(attempt, answer, run);
      if (outcome) return outcome;
      this.#tickets.drop();
      if (answer.kind === "exchange" && answer.version > (sealed.version ?? Infinity)) {
        this.#tickets.hold(answer);
        if (answer.isSameKey && deed.kind === "try") deed.onlyFrom &&= answer.version;
        // The answer says all that a recall would.
        if (attempt.isOutdatedBy(answer)) return this.#bury(attempt, run);
        continue;
      }
      if (agains > 0) await this.#tickets.waitOutLag(agains - 1, run.call);
    }
    return this.#overtaken(attempt, run);
  }

  /** Another write is in the way. The fleet knows whether a try that has left came first, so ask it. */
  async #overtaken(attempt: Attempt, run: Run): Promise<Ending> {
    const recalled = attempt.deed.kind === "try" && attempt.last && (await this.#recall(attempt, run));
    if (recalled) return recalled;
    throw new Stop("overtaken");
  }

  /** Gives the next `Finish`, unless the attempt turns out to have ended. */
  async #seal(attempt: Attempt, run: Run): Promise<Sealed | Ending> {
    let opened: Opened;
    try {
      opened = await this.#open(attempt.purpose, run.call, attempt.deed.kind !== "try");
    } catch (stop) {
      const said = stop instanceof Stop && typeof stop.why !== "string" && stop.why.result;
      const { kind } = attempt.deed;
      if (!attempt.last) throw stop;
      // A try may be the very one that locked the account, and a reset may have come before its erasure. Only their
      // `Finish` can hear that.
      if (kind === "try" && said === "locked") return attempt.last;
      if (kind === "reset" && said === "no_account") return attempt.last;
      if (kind === "try" && said === "no_account") return this.#overtaken(attempt, run);
      throw stop;
    }
    if (attempt.deed.kind === "try" && opened.kind === "exchange") {
      const isStale = this.#doubts.isPastResuming(opened.version);
      const mayBeStale = run.isRepeat || isStale || this.#changesBefore(run).length > 0;
      const isBehind = attempt.last && attempt.last.version! < opened.version;
      const recalled = isBehind && mayBeStale && (await this.#recall(attempt, run));
      if (recalled) return recalled;
      if (await this.#hasEarlierChange(run)) throw new Stop("earlier_change");
      if (isStale) throw this.#warning();
      if (opened.version < this.#tickets.highestVersion) return this.#seal(attempt, run);
      if (attempt.isOutdatedBy(opened))
        return attempt.last ? this.#overtaken(attempt, run) : { result: "dead" };
    }
    // What has left for a record that had our pepper may have come before this one.
    if (
      !attempt.mayTouch(opened, run.pepper) &&
      attempt.last &&
      attempt.last.version! < this.#tickets.highestVersion
    ) {
      if (attempt.deed.kind === "try") return this.#overtaken(attempt, run);
      const recalled = await this.#recall(attempt, run);
      if (recalled) return recalled;
      if (attempt.entry!.earliest > attempt.last.version!) this.#doubts.forget(attempt);
    }
    // A reset outlives the record that it was made for, and the next may have another cost.
    if (attempt.deed.kind === "reset" && !isSameCost(attempt.deed.record.cost, this.#newCost))
      attempt.deed.record = (await this.#stretchNew(run))!.record(run.request.key!, this.owner);
    try {
      // Every `Finish` passes here, under whichever ticket, so no retry gets round this.
      if (!attempt.mayTouch(opened, run.pepper)) throw new Stop("other_pepper");
      return attempt.seal(opened, this.owner.account, this.#wrong);
    } catch (stop) {
      this.#tickets.drop();
      throw stop;
    }
  }

  /** Asks what became of a try or reset that has left. Gives nothing if it has had no effect, and still may. */
  async #recall(attempt: Attempt, run: Run): Promise<Ending | undefined> {
    const fate = await this.#tickets.recall(
      attempt.entry ?? { share: (attempt.deed as Try).exchange.share },
      this.#credentials,
      run.call,
    );
    if (fate.kind === "wrong" && !run.isRepeat) {
      // That is the present count, which another try may have been told. The `Finish` hears the one that it left.
      const own = await this.#courier.deliver(attempt.last!.call, this.#credentials, run.call);
      if (own.kind === "wrong") return this.#take(attempt, own, run);
    }
    if (fate.kind === "wrong" && run.isRepeat && fate.guessesLeft > 0) {
      // It may have been counted before this request began, and its password may have become the right one since.
      const isOutdated = attempt.mayHaveMetAnother(await this.#presentVersion(run));
      const wrong = (await this.#take(attempt, fate, run)) as Wrong;
      return isOutdated ? { ...wrong, isOutdated } : wrong;
    }
    if (fate.kind !== "unseen") return this.#take(attempt, fate, run);
    if (fate.version <= attempt.last!.version! || attempt.deed.kind === "reset")
      return void attempt.foundUnseenAt(fate.version);
    return this.#bury(attempt, run);
  }

  /** The try has had no effect, and every version that it named is gone. */
  async #bury(attempt: Attempt, run: Run): Promise<Ending> {
    // A repeated write goes no further: its password was right for a record that is gone, and may be wrong for this
    // one. Any other request goes on as if it began now.
    const isWrite = run.isRepeat && run.request.name !== "recover";
    const hasEarlierChange = isWrite && (await this.#hasEarlierChange(run));
    this.#doubts.forget(attempt);
    if (isWrite) throw hasEarlierChange ? new Stop("earlier_change") : this.#warning();
    return { result: "dead" };
  }

  /** It tells the app that the password may be another now. */
  #warning(): Stop {
    this.#doubts.resumedAt = undefined;
    return new Stop("overtaken");
  }

  #changesBefore({ intent }: Run): Entry[] {
    return this.#doubts.changesBefore(this.#tickets.highestVersion, intent);
  }

  /** Whether a change or reset of the password that this phone never heard the end of has taken effect. */
  async #hasEarlierChange(run: Run): Promise<boolean> {
    for (const entry of this.#changesBefore(run).reverse()) {
      const fate = await this.#tickets.recall(entry, this.#credentials, run.call);
      if (fate.kind === "changed") {
        await this.#recallAll(run.call, [entry]);
        return true;
      }
      if (fate.kind === "unseen" && fate.version <= entry.version) entry.earliest = fate.version;
      else this.#strike(entry, fate.kind);
    }
    return false;
  }

  #strike(entry: Entry, fate: Answer["kind"]): void {
    this.#doubts.strike(entry);
    if (fate === "wrong") this.#noteWrong(entry.share);
  }

  /** The next right try names it, which gives it back to the fleet's allowance. */
  #noteWrong(share: Uint8Array): void {
    if (this.#wrong.length < GUESSES - 1 && !this.#wrong.some((it) => equalBytes(it, share)))
      this.#wrong = [...this.#wrong, share];
  }

  /** A recall of an unused id hears it. */
  async #presentVersion({ call }: Pick<Run, "call">): Promise<number> {
    const unused = { kind: "reset", share: randomBytes(16) } as const;
    const now = await this.#tickets.recall(unused, this.#credentials, call);
    return now.kind === "unseen" ? now.version : Infinity;
  }

  async #take(attempt: Attempt, answer: Answer, run: Run): Promise<Outcome | undefined> {
    // The app may mean this as a new request, having seen that another device has undone the first.
    if (attempt.isDated && !attempt.isFollowed && (answer.kind === "changed" || answer.kind === "enrolled"))
      attempt.isFollowed = attempt.mayBeReplacedAt(await this.#presentVersion(run));
    if (attempt.isFollowed && answer.kind === "changed")
      await this.#recallAll(
        run.call,
        this.#doubts.entries.filter((entry) => attempt.has(entry)),
      );
    if (answer.kind === "wrong") this.#doubts.foundWrong(run.intent);
    const outcome = this.#read(attempt, answer);
    if (outcome) this.#doubts.forget(attempt);
    return outcome;
  }

  /** Gives an outcome only for an answer that every box would give from now on. Without one, open again. */
  #read({ deed, inDoubt, isFollowed, last, entry }: Attempt, answer: Answer): Outcome | undefined {
    if (isFollowed && (answer.kind === "changed" || answer.kind === "enrolled")) {
      // It has taken effect, but perhaps before the other write. Its key need not be the one in force.
      this.#tickets.drop();
      // These stay in doubt, or the next repeat would try a password that they have taken out of force.
      if (entry?.kind === "password" || entry?.kind === "erase") throw new Stop("earlier_change");
      return toFailure(new Stop(entry ? "earlier_change" : "overtaken"), true);
    }
    const asked = deed.kind === "try" ? deed.aim.kind : deed.kind;
    switch (answer.kind) {
      case "key":
        if (asked !== "recover") return undefined;
        this.#wrong = [];
        return recovered(this.#keyIn(answer, last!.proved), answer.guessesLeft);
      case "wrong":
        if (deed.kind !== "try") return undefined;
        this.#noteWrong(deed.exchange.share);
        return { result: "wrong", guessesLeft: answer.guessesLeft };
      case "changed":
        if (asked !== "change" && asked !== "erase" && asked !== "reset") return undefined;
        return this.#wrote({ result: asked === "erase" ? "erased" : "changed" });
      case "enrolled":
        if (asked !== "enroll") return undefined;
        return this.#wrote({ result: "enrolled", guessesLeft: answer.guessesLeft });
      case "exists":
        return asked === "enroll" ? { result: "exists" } : undefined;
      case "no_account":
      case "invalid":
        this.#tickets.drop();
        // No copy of this reset has taken effect, and each names this version or one that is gone.
        if (answer.kind === "invalid" && answer.objection === "other_key") return objected(answer.objection);
        // These speak for this `Finish` alone. An earlier one, under another ticket, may have done more. But a reset
        // hears `no_account` only if no copy of it is done, and every version that it named is gone.
        if (inDoubt > 1 && (answer.kind === "invalid" || asked !== "reset")) throw new Stop("overtaken");
        return answer.kind === "invalid" ? objected(answer.objection) : { result: "no_account" };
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

  #failed(error: unknown, inDoubt: boolean): Outcome {
    const failure = toFailure(error, inDoubt);
    return failure.result === "locked" ? this.#wrote(failure) : failure;
  }

  /** The record is another now. An old attempt, taken up again, would hear what it did to the old one. */
  #wrote(outcome: Outcome): Outcome {
    this.#tickets.drop();
    this.#doubts.clear();
    [this.#wrong, this.#recordTerms] = [[], newTerms(this.fleet.stretching)];
    return outcome;
  }
}

/**
 * It has no terms in it, since the very write that is repeated may have given the record others. It goes by the
 * spelling that tells more texts apart, or one text could hear the verdict on another.
 */
function intentOf({ name, current = "", next = "", key }: Request, pepper?: Pepper): Intent {
  const hash = (...parts: unknown[]) => bytesToHex(sha256(join(JSON.stringify(parts))));
  const hashOf = (password: string) => hash(pepper?.check, normalised(password, "nfkc"));
  const passwords = { current: hashOf(current), next: hashOf(next) };
  return { ...passwords, whole: hash(name, passwords, key) };
}

/** The only way to `refused`. Once a `Finish` has left, nothing but `locked` proves that it no longer matters. */
function toFailure(error: unknown, inDoubt = false): Failure {
  if (!(error instanceof Stop)) throw error;
  const { why } = error;
  if (typeof why !== "string") {
    if (!inDoubt || why.result === "locked") return why;
    return toFailure(new Stop(why.result === "denied" ? "credentials" : "overtaken"), true);
  }
  // It takes several sites to deny a call, even at its deadline.
  if (["bad_pass", "credentials", "other_pepper"].includes(why) && !inDoubt && !(error instanceof CallEnded))
    return { result: "denied", reason: OBSTACLES[why] };
  return { result: inDoubt ? "unknown" : "refused", obstacle: why, reason: OBSTACLES[why] };
}
