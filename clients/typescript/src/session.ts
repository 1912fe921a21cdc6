// What lasts from one call of an account to the next, and the calls that carry no password.

import { bytesToHex } from "@noble/hashes/utils.js";
import { Anchor, type Verdicts } from "./anchor.js";
import { boundBy, hasOthers, names, trace, verdictOn, writesOf, type Bookmark } from "./bookmark.js";
import type { Attempt } from "./attempt.js";
import { toFailure, type Call } from "./call.js";
import { Courier } from "./courier.js";
import { Memory } from "./memory.js";
import type { Settings } from "./options.js";
import { Stop, denied, isLocked, type Failure, type Outcome, type Wrong } from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import type { Credentials } from "./protocol/credentials.js";
import { isSameCost, isValidCost, liesWithin, orDearer } from "./protocol/fleet.js";
import type { Fleet, Owner, Stretching } from "./protocol/fleet.js";
import { jobFor, newTerms, termsShown, type Job, type Terms } from "./protocol/password.js";
import { Receipts } from "./receipts.js";
import { intentOf, type Request } from "./request.js";
import type { Places } from "./store.js";
import { Tickets, type Finding, type Opened } from "./tickets.js";
import type { Field } from "./typing.js";

/**
 * What a wrong pepper would spoil. For a new record, the account service's own check of its secret will do. A write that
 * gives up a stored key needs a token that vouches for the pepper.
 */
export type Stake = "new_record" | "stored_key";

export class Session {
  readonly courier: Courier;
  readonly tickets: Tickets;
  readonly receipts: Receipts;
  readonly memory = new Memory();
  readonly anchor: Anchor;
  /** A box of release 0.3.0 has met a try under it, so later ones go with no anchor. */
  ticketOfAnOldFleet?: object;
  passwordSetAt?: number;
  /** No reset or try leaves for a later record. */
  actsUpTo = Infinity;
  /** Of the record that last gave a key. */
  versionOfTheKey?: number;
  /** When the app made its call, the bookmark was of its latest write. */
  knewLatest = false;
  /**
   * Another fleet answers for the account. So a repeat or a `resume` only learns what became of earlier requests here, and
   * confirms no write. It hears `no_account` if it may be made anew there.
   */
  isSuperseded = false;
  /** The record's, as far as is known. */
  #terms: Terms;

  constructor(
    readonly platform: Platform,
    readonly fleet: Fleet,
    private readonly settings: Settings,
    readonly owner: Owner,
    public credentials: Credentials,
    places: Places,
    verdicts: Verdicts,
  ) {
    this.courier = new Courier(platform, fleet, settings);
    this.tickets = new Tickets(platform, fleet, owner.account, this.courier);
    this.receipts = new Receipts(owner, places);
    this.anchor = new Anchor(owner, verdicts, places.store?.anchors ?? platform.anchors?.(), !places.store);
    this.#terms = newTerms(fleet.stretching);
  }

  renew(credentials: Credentials): void {
    this.credentials = credentials;
    // A ticket stands for the token that it was opened with.
    this.tickets.drop();
  }

  /** A change of password and a move begin with a recovery. A typo in that must cost no guess if the rest would be denied. */
  checkScope(word: string): void {
    if (this.credentials.scope?.includes(word) === false) throw new Stop(denied("out_of_scope"));
  }

  /** For a write that no earlier record guards against a wrong pepper. */
  checkPepper(stake: Stake): void {
    const [{ pepper, pepperTag }, secret] = [this.credentials, this.fleet.pepper];
    if (!pepper || !secret || pepperTag === pepper.tag(secret, this.owner)) return;
    if (pepperTag === undefined && stake === "new_record") return;
    const reason = "a move or a repair needs a token with the claim pepper_tag; update the account service";
    throw new Stop(pepperTag === undefined ? { result: "denied", reason } : "other_pepper");
  }

  termsFor(field: Field): Terms {
    // Gateways can keep a later file from the phone, and that must not make the record cheaper to guess at.
    return field === "current" ? this.#terms : newTerms(orDearer(this.fleet.stretching, this.#terms.cost));
  }

  /** What a call would stretch for this text, as far as is known. It changes nothing. */
  jobFor(field: Field, text: string): Job {
    const { cost, spelling } = this.termsFor(field);
    return jobFor(text, this.owner, cost, this.credentials.pepper, spelling);
  }

  accepts(cost: Stretching): boolean {
    const isAllowed =
      isValidCost(cost) && liesWithin(cost, this.fleet.leastStretching, this.settings.mostCost);
    return isAllowed || isSameCost(cost, this.fleet.stretching);
  }

  async open(purpose: "exchange" | "write", call: Call, isNoGuess = false): Promise<Opened> {
    const opened = await this.tickets.obtain(purpose, this.credentials, call, isNoGuess);
    if (opened.kind === "exchange" && this.accepts(opened.cost))
      this.#terms = termsShown(opened, this.credentials.pepper);
    return opened;
  }

  /** It keeps no failure: `no_account` is true of the moment when it was asked, and not of a later try. */
  async prepare(call: Call): Promise<void> {
    let opened = await this.open("exchange", call).catch(toFailure);
    if ("result" in opened && opened.result === "no_account")
      opened = await this.open("write", call).catch(toFailure);
    if (!("result" in opened)) await this.courier.measure(this.credentials, call).catch(toFailure);
  }

  async lookOut(call: Call): Promise<void> {
    await this.courier.lookOut(this.credentials, call).catch(toFailure);
  }

  async status(call: Call): Promise<Outcome> {
    const answer = await this.tickets.open("status", this.credentials, call).catch(toFailure);
    return "guessesLeft" in answer
      ? { result: "active", guessesLeft: answer.guessesLeft }
      : (answer as Failure);
  }

  /** The account's version, and the marks of its record. It has none with no record, or from a box of release 0.3.0. */
  async present(call: Call): Promise<{ version: number; marks?: { key: string; record: string } }> {
    const answer = await this.tickets.open("marks", this.credentials, call).catch((stop: unknown) => {
      if (toFailure(stop).result !== "invalid") throw stop;
    });
    if (answer?.kind === "marked")
      return {
        version: answer.version,
        marks: { key: bytesToHex(answer.key), record: bytesToHex(answer.record) },
      };
    return {
      version:
        answer?.kind === "unseen" ? answer.version : await this.tickets.present(this.credentials, call),
    };
  }

  /** The attempt that an earlier call of this request has left in doubt. */
  repeatedBy(request: Request): Attempt | undefined {
    return this.memory.doubts.find(intentOf(request, this.credentials.pepper).whole)?.attempt;
  }

  /** Whether the bookmark has an erasure, or this request repeats one. */
  mayHaveErased(request?: Request): boolean {
    const it = this.receipts.bookmark;
    const writes = [request && this.repeatedBy(request), ...(it ? writesOf(it) : [])];
    return writes.some((write) => write?.kind === "erase");
  }

  /**
   * Takes over this request's typo from the record at version `from` in the predecessor, whose copy has version `to` here.
   * A copy is folded, so text that was wrong in the other spelling may be right for it.
   */
  inheritTypo(request: Request, old: Session, [from, to]: [number, number]): void {
    const passwordIn = (it: Session) => intentOf(request, it.credentials.pepper).current;
    const [{ typos }, typo] = [this.memory, old.memory.typos.get(passwordIn(old).folded)];
    old.memory.typos.forget(passwordIn(old));
    if (typo?.first === from && !typos.find(passwordIn(this)))
      typos.set(passwordIn(this).folded, {
        ...typo,
        first: to,
        last: to,
        isInherited: true,
        anchor: undefined,
      });
  }

  /** A write may never leave, whatever the reason, and `resume` must not then give it an earlier one's result. */
  async announce(repeated: Attempt | undefined, call: Call): Promise<void> {
    const it = this.receipts.bookmark;
    if (it?.isLatest && !names(it, repeated?.name))
      await this.receipts.save((this.receipts.bookmark = { ...it, isLatest: false }), call);
  }

  /** Runs a call that may change what is in doubt. */
  async run(work: () => Promise<Outcome>, isInDoubt: () => boolean): Promise<Outcome> {
    const outcome = await work().catch((error: unknown) => toFailure(error, isInDoubt()));
    if (outcome.result === "no_account" || isLocked(outcome)) this.anchor.remove();
    else if (outcome.result === "key" || outcome.result === "wrong") this.anchor.noteVerdict();
    return outcome.result === "locked" ? this.wrote(outcome) : outcome;
  }

  /**
   * Why the record of this version is not as the app knows it. Gives nothing if there is news meanwhile, of the version
   * or of writes that are dead, so that the caller must judge anew.
   */
  async explain(present: number, call: Call): Promise<"own_change" | "maybe_changed" | undefined> {
    const [{ receipts, tickets, credentials }, it] = [this, this.receipts.bookmark];
    if (!it) return "maybe_changed";
    const { isOwn, passwordSetAt } = await trace(it, present, async ({ name }) => {
      const { fate } = await tickets.inquire(name, credentials, call, false);
      if (fate.kind !== "changed") receipts.forgetIfDead(name, present);
      return fate.kind === "changed";
    });
    if (hasOthers(it) !== hasOthers(receipts.bookmark!)) return undefined;
    if (isOwn && (await tickets.present(credentials, call)) > present) return undefined;
    this.passwordSetAt = passwordSetAt;
    return isOwn && !this.isSuperseded ? "own_change" : "maybe_changed";
  }

  /** Asks what became of the bookmark's last write. */
  async recallBookmark(call: Call): Promise<[Bookmark, Finding]> {
    const it = this.receipts.bookmark!;
    const found = await this.tickets.inquire(it.name, this.credentials, call);
    return [(this.receipts.bookmark = boundBy(it, this.tickets.highestVersion)), found];
  }

  resume(call: Call): Promise<Outcome> {
    const isInDoubt = () => true;
    return this.run(() => this.#resume(call), isInDoubt);
  }

  /** Only the app's latest write has its result given. Any other's could be taken for that of a later call. */
  async #resume(call: Call): Promise<Outcome> {
    const [it, { fate, present }] = await this.recallBookmark(call);
    const here = verdictOn(it, fate.kind === "changed", present);
    const verdict = here === "in_force" && this.isSuperseded ? "unsure" : here;
    if (fate.kind === "wrong" && fate.guessesLeft === 0)
      return this.wrote(it.isLatest ? { result: "wrong", guessesLeft: 0 } : { result: "locked" });
    const isUnclear = verdict === "unsure" || (verdict === "in_force" && !it.isLatest);
    const obstacle = isUnclear ? await this.explain(present, call) : "not_yet";
    if (!obstacle) return this.#resume(call);
    this.receipts.tell(verdict === "in_force" ? Infinity : present);
    if (it.isLatest && verdict === "in_force") return this.changed(it.kind, present);
    if (it.isLatest && verdict !== "unsure" && fate.kind === "wrong")
      return this.wasWrong(it.name, fate.guessesLeft, present > it.first || this.isSuperseded);
    if (verdict === "overtaken") return toFailure(new Stop(verdict), !it.isLatest);
    throw new Stop(obstacle);
  }

  wasWrong(name: Uint8Array, guessesLeft: number, isOutdated: boolean, anchor?: Uint8Array): Wrong {
    this.memory.wasWrong(name, isOutdated, anchor);
    this.receipts.strike(name);
    return { result: "wrong", guessesLeft, ...(isOutdated && { isOutdated }) };
  }

  changed(kind: string, made?: number): Outcome {
    return this.wrote({ result: kind === "erase" ? "erased" : "changed" }, made);
  }

  /**
   * The record is another now. An old attempt, taken up again, would hear what it did to the old one. A write from before
   * this call names the version that it `made`, since tries may have gone to that.
   */
  wrote(outcome: Outcome, made = Infinity): Outcome {
    this.tickets.drop();
    this.receipts.tell(Infinity);
    if (made === Infinity) this.anchor.remove();
    this.memory.startAfresh(made);
    this.#terms = newTerms(this.fleet.stretching);
    return outcome;
  }
}
