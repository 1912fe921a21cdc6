// An account whose fleet file names a predecessor, by section 11 of docs/protocol.md: which of the two fleets a call
// goes to, and the move between them. `#locate` is that section's first table, and `route` its second.

import { equalBytes } from "@noble/curves/utils.js";
import { Call, during, rank, toFailure } from "./call.js";
import type { Settings } from "./options.js";
import {
  Stop,
  awaitsAMove,
  denied,
  hasMoved,
  isLocked,
  isOutOfScope,
  objected,
  type Failure,
  type Outcome,
} from "./outcome.js";
import { sealFinish } from "./protocol/envelope.js";
import type { Answer, Copy, Identity, Move, Whereabouts } from "./protocol/messages.js";
import { destination, parkingId } from "./protocol/moving.js";
import { Secrets, jobFor, resetSecret } from "./protocol/password.js";
import { checkFor } from "./protocol/pepper.js";
import { normalised } from "./protocol/spelling.js";
import type { Session, Stake } from "./session.js";

/** How long an account that the old fleet has waits for the new one, which alone can show that claim to be outdated. */
const NEW_FLEETS_SAY_MS = 2000;
/** How long an outcome waits for a notice to reach the new fleet. The next call tries again. */
const NOTICE_MS = 3000;
/** A call follows an account that is erased or moves under it, but not for ever. */
const MOST_LOOKS = 3;
/** No copy has this name. */
const NO_COPY = new Uint8Array(16);

const TAKEN =
  "this name is taken or locked in the new fleet, so the key stays in the old one; if an abandoned move's copy has taken it, change the password and move again";
const ASTRAY =
  "this account has left the old fleet, but not for this one, or its place here is gone; check that the fleet file names the right successor";
const OUTDATED =
  "a fleet does not know how this app moves an account, so the key stays where it is; upgrade both, and switch them to their newest format";
const UNSPELLABLE = "a new record cannot have this password; change it, and then move";

type Place =
  /** The old fleet has its record. Or neither has one, and the old fleet has its count. */
  | { is: "old" | "nowhere"; version: number }
  /** It has arrived, or can never do so. */
  | { is: "new" }
  /** The old fleet has locked it. */
  | { is: "locked" }
  /** The old fleet has no record and has handed none over, and the new one has the name without its count. */
  | { is: "unvouched"; hasRecord: boolean }
  /** It has left with no record, and this call cannot make it arrive. */
  | { is: "between" };
type Heard = Whereabouts | { is: "locked" };
/** Makes a call in `Moving.session`. */
type Here = () => Promise<Outcome>;

export class Moving {
  /** With the fleet that calls go to. */
  session: Session;
  /** That fleet is known to have the account. For the new one, only a rollback ends that. */
  #isLocated = false;
  /** The version of the record that it has parked, in the old fleet and in the new. The second may be too low. */
  copied?: [number, number];
  /** The name of the copy that it has last parked. */
  parked?: Uint8Array;

  /** `from` is the old fleet's id and root. */
  constructor(
    readonly old: Session,
    private readonly next: Session,
    private readonly from: Uint8Array,
    private readonly settings: Settings,
  ) {
    this.session = next;
  }

  get shouldMove(): boolean {
    return this.#isLocated && this.session === this.old;
  }

  /** The next call does not take it on trust that the old fleet has the record. */
  lookAgain(): void {
    this.#isLocated &&= this.session === this.next;
  }

  /** Says whether there is a fleet to prepare with. */
  async locateAhead(signal: AbortSignal): Promise<boolean> {
    return this.#isLocated || "is" in (await this.#locate(signal).catch(toFailure));
  }

  /** Makes the call in whichever fleet has the account. This and `move` may throw a `Stop`. */
  async route(name: string, here: Here, signal?: AbortSignal): Promise<Outcome> {
    if (name === "enroll") return this.#enrollInTheNew(here, signal);
    if (name === "delete") return this.#deleteInBoth(here, signal);
    // What is in doubt in the old fleet is settled there, even if another device has moved the account since.
    // But a receipt of the new fleet shows that another screen has been there, and its own move may have ended unheard.
    if (this.shouldMove && !this.next.receipts.text && !this.copied) {
      const outcome = await this.#callTheOld(here, true, signal);
      const isUnserved = "obstacle" in outcome && rank(outcome.obstacle) <= rank("no_majority");
      const goesOn = isUnserved
        ? (await this.#hasArrived(signal)) && outcome.result === "refused"
        : isGone(outcome);
      if (!goesOn) return outcome;
    }
    for (let looks = 0; looks < MOST_LOOKS; looks++) {
      const place = await this.#locateOnAnyBudget(signal);
      if (this.session === this.next) {
        const outcome = await here();
        if (place.is === "new" && (await this.#isUndone(outcome, signal))) continue;
        // That fleet cannot know that the old one has no record either.
        return place.is === "between" && outcome.result === "invalid" ? { result: "no_account" } : outcome;
      }
      const outcome = await this.#callTheOld(here, place.is !== "nowhere" || place.version > 0, signal);
      if (!(place.is === "nowhere" ? hasMoved : isGone)(outcome)) return outcome;
    }
    throw new Stop("overtaken");
  }

  /** Whether this outcome is due to a rollback that has undone the arrival. If so, the next look finishes the move again. */
  async #isUndone(outcome: Outcome, signal?: AbortSignal): Promise<boolean> {
    if (outcome.result !== "no_account" && !awaitsAMove(outcome)) return false;
    const said = await during(this.#call(signal), (call) => this.#ask(this.next, call)).catch(toFailure);
    this.#isLocated = !("is" in said && said.is === "vacant");
    return !this.#isLocated;
  }

  /** For when the old fleet does not serve. The account may have moved since that was last heard. */
  async #hasArrived(signal?: AbortSignal): Promise<boolean> {
    const call = this.#call(signal, NEW_FLEETS_SAY_MS);
    const place = await during(call, () => this.#locate(call.signal)).catch(toFailure);
    return "is" in place && place.is === "new";
  }

  /** The old fleet's count stops when an account leaves. A try that it recalls after that is always outdated. */
  async withThePresentCount(outcome: Outcome, status: Here, signal?: AbortSignal): Promise<Outcome> {
    if (outcome.result !== "wrong" || !outcome.isOutdated || outcome.guessesLeft === 0) return outcome;
    const now = await this.route("status", status, signal).catch(toFailure);
    if (now.result === "active") return { ...outcome, guessesLeft: now.guessesLeft };
    // Any other result would invite a repeat, which is a new guess.
    return this.session === this.next && ["locked", "no_account"].includes(now.result) ? now : outcome;
  }

  /** The name moves first, so that it keeps its count, and no older app can enroll it in the old fleet as well. */
  async #enrollInTheNew(enroll: Here, signal?: AbortSignal): Promise<Outcome> {
    this.next.checkScope("enroll");
    for (let looks = 0; looks < MOST_LOOKS; looks++) {
      const place = await this.#locate(signal);
      switch (place.is) {
        case "old":
          return { result: "exists" };
        case "unvouched":
          return place.hasRecord ? { result: "exists" } : enroll();
        case "new":
          return enroll();
        case "locked":
          await this.#tryToCarryANotice(signal);
          return { result: "locked" };
        case "between":
          this.next.checkScope("recover");
          throw invalid(ASTRAY);
      }
      this.#checkTheCredentialsOfAMove("new_record");
      const to = destination(this.next.owner.fleet);
      const old = await this.#step(this.old, { step: "leave", version: place.version, to }, signal);
      if (old.is !== "left") continue;
      const now = await this.#arrive(old.voucher, signal).catch(toFailure);
      if ("result" in now) return inDoubt(now);
      if (now.is === "new") return inDoubt(await enroll());
    }
    throw new Stop("overtaken");
  }

  /** The old fleet comes first, since only what has not left can be locked there. */
  async #deleteInBoth(here: Here, signal?: AbortSignal): Promise<Outcome> {
    this.next.checkScope("delete");
    const { is } = await this.#locateOnAnyBudget(signal);
    if (is === "new" || is === "between") return here();
    this.session = this.old;
    const outcome = await this.#callTheOld(here, true, signal);
    if (outcome.result === "locked") {
      [this.session, this.#isLocated] = [this.next, false];
      return inDoubt(await here());
    }
    if (!isGone(outcome)) return outcome;
    await this.#locate(signal);
    if (this.session === this.old) throw new Stop("overtaken");
    return here();
  }

  /** The new fleet hears of the end of a name that `wasUsed`, since it may hold a copy, and must keep a lock. */
  async #callTheOld(here: Here, wasUsed: boolean, signal?: AbortSignal): Promise<Outcome> {
    const outcome = await here();
    const hasEnded = isLocked(outcome) || ["erased", "no_account"].includes(outcome.result);
    if (wasUsed && hasEnded) await this.#tryToCarryANotice(signal);
    return outcome;
  }

  /** The call's outcome is true whether or not this gets through. */
  async #tryToCarryANotice(signal?: AbortSignal): Promise<void> {
    const call = this.#call(signal, NOTICE_MS);
    await during(call, () => this.#carryANotice(call.signal)).catch(toFailure);
  }

  async #carryANotice(signal: AbortSignal): Promise<void> {
    const old = await this.#step(this.old, { step: "ask" }, signal);
    const told =
      old.is === "stayed"
        ? await this.#step(this.next, { step: "tell", from: this.from, notice: old.notice }, signal)
        : undefined;
    // There is no notice of a lock while an order could undo it.
    const mayHaveACopy = old.is === "locked" || (told?.is === "vacant" && told.version > 0);
    // A copy that is known by its record's name gives way only to an identity.
    const identity = mayHaveACopy && (await this.#identify(NO_COPY, signal));
    if (identity) await this.#offer(identity, undefined, signal);
  }

  /** Gives none if the name has left, or is locked for good. */
  async #identify(copy: Uint8Array, signal?: AbortSignal): Promise<Identity | undefined> {
    const old = await this.#step(this.old, { step: "identify", copy }, signal);
    return old.is === "identified" ? old.identity : undefined;
  }

  /** If another record's copy is in the way, it fetches the old fleet's word on that, and offers once more. */
  async #offer(identity: Identity, copy?: Copy, signal?: AbortSignal): Promise<Heard> {
    const offer = (identity: Identity) =>
      this.#step(this.next, { step: "offer", from: this.from, identity, copy }, signal);
    const first = await offer(identity);
    const later = first.is === "in_the_way" && (await this.#identify(first.copy, signal));
    return later && equalBytes(later.record, identity.record) ? offer(later) : first;
  }

  async move(password: string, recover: Here, status: Here, signal?: AbortSignal): Promise<Outcome> {
    const place = await this.#locateOnAnyBudget(signal);
    if (place.is === "old") {
      this.#checkTheCredentialsOfAMove("stored_key");
      // Only the old fleet knows whether a token with no scope may leave. No account has this version.
      const trial: Move = { step: "leave", version: 0xffff, to: destination(this.next.owner.fleet) };
      if (!this.old.credentials.scope) await this.#step(this.old, trial, signal);
      const identity = await this.#identify(NO_COPY, signal);
      if (!identity) await this.#locate(signal);
      else {
        const found = await this.#callTheOld(recover, true, signal);
        if (found.result !== "key" && !isGone(found)) return found;
        const offered =
          found.result === "key"
            ? await this.#park(password, found.key, identity, signal).finally(() => found.key.fill(0))
            : { is: "vacant" };
        const leave = "step" in offered && offered;
        try {
          const old = leave ? await this.#step(this.old, leave, signal) : undefined;
          if (old?.is === "left") await this.#arrive(old.voucher, signal);
          const now = await this.#locate(signal);
          const isOvertaken = "step" in offered || offered.is === "in_the_way";
          if (now.is === "old")
            throw now.version === identity.version && !isOvertaken ? invalid(TAKEN) : new Stop("overtaken");
        } catch (stop) {
          if (!leave) throw stop;
          return inDoubt(toFailure(stop));
        }
      }
    }
    return inDoubt(await this.route("status", status, signal).catch(toFailure));
  }

  /** Nothing may leave the old fleet that the new one would then deny, or store under a wrong pepper. */
  #checkTheCredentialsOfAMove(stake: Stake): void {
    this.old.checkScope("move");
    for (const word of ["enroll", "recover"]) this.next.checkScope(word);
    this.next.checkPepper(stake);
  }

  /**
   * The old fleet had the record with this identity before it gave this key for this password. If it still has when the
   * account leaves, then nothing came between, and the parked record is a true copy. Gives that step, or else what it heard.
   */
  async #park(
    password: string,
    key: Uint8Array,
    identity: Identity,
    signal?: AbortSignal,
  ): Promise<Move | { is: Heard["is"] }> {
    if (normalised(password, "folded") === "") throw invalid(UNSPELLABLE);
    const [{ old, next }, { version }] = [this, identity];
    const id = parkingId(key, next.owner, version);
    const record = (await this.#stretch(password, signal)).record(key, next.owner);
    const park = () => this.#offer(identity, { id, record }, signal);
    let { is } = await park();
    // Earlier copies have taken versions. One that is heard while this copy is parked is no later than its own.
    const asks = is === "parked" && old.memory.typos.size > 0;
    const said = asks && (await this.#step(next, { step: "ask" }, signal).catch(toFailure));
    const parkedAs = (said && "version" in said && said.version) || 1;
    if (parkedAs > 1) {
      const again = await park().catch(toFailure);
      if ("result" in again) throw new Stop(inDoubt(again) as Failure);
      is = again.is;
    }
    if (is !== "parked" && is !== "early") return { is };
    this.parked = identity.record;
    if (is === "early") throw new Stop(toFailure(new Stop("not_yet"), true));
    this.copied = [version, parkedAs];
    return this.#leaving(key, version, identity.record);
  }

  #leaving(key: Uint8Array, version: number, record: Uint8Array): Move {
    const to = destination(this.next.owner.fleet, parkingId(key, this.next.owner, version));
    return { step: "leave_as", version, record, to, secret: resetSecret(key, this.old.owner) };
  }

  /** Takes the next steps of the move that parked that copy of this key, as far as the fleets allow. */
  async goOn(key: Uint8Array, version: number, record: Uint8Array, signal?: AbortSignal): Promise<void> {
    this.#checkTheCredentialsOfAMove("stored_key");
    const [{ next, from }, call] = [this, this.#call(signal, NEW_FLEETS_SAY_MS)];
    const [id, pepperCheck] = [
      parkingId(key, next.owner, version),
      checkFor("folded", next.credentials.pepper),
    ];
    const inquiry: Move = { step: "inquire", from, record, id, pepperCheck };
    if ((await during(call, () => this.#step(next, inquiry, call.signal))).is !== "parked") return;
    const old = await this.#step(this.old, this.#leaving(key, version, record), signal);
    if (old.is === "left") await this.#arrive(old.voucher, signal);
  }

  #stretch(password: string, signal?: AbortSignal): Promise<Secrets> {
    const [{ platform, owner, credentials }, { cost }] = [this.next, this.next.termsFor("new")];
    const job = jobFor(password, owner, cost, credentials.pepper);
    return during(this.#call(signal), async (call) => {
      platform.prepare?.(call.signal);
      await call.waitFor("no_worker", async (signal) => platform.loaded?.(signal));
      const output = await call.outsideDeadline((signal) => platform.stretch(job, signal));
      return new Secrets(output, cost, credentials.pepper);
    }).finally(() => job.password.fill(0));
  }

  /** Turns to the fleet that answers for the account, and finishes a move that was cut off. */
  async #locate(signal?: AbortSignal): Promise<Place> {
    if (this.#isLocated && this.session === this.next) return { is: "new" };
    const [atOld, atNew] = [this.#call(signal), this.#call(signal)];
    try {
      const [fromOld, fromNew] = [this.#ask(this.old, atOld), this.#ask(this.next, atNew)];
      const patience = fromOld
        .then(
          ({ is }) => is === "here",
          () => false,
        )
        .then(async (isHere) => {
          await (isHere ? atNew.sleep(NEW_FLEETS_SAY_MS) : fromNew);
        });
      const first = await Promise.race([fromNew, patience]).catch(() => undefined);
      if (first?.is === "arrived") return this.#settleIn({ is: "new" });
      const old = await fromOld;
      if (old.is === "here") {
        const copy = first?.is === "vacant" ? first.version : 0;
        if (copy > 0 && copy < old.version) await this.#tryToCarryANotice(signal);
        return this.#settleIn({ is: "old", version: old.version });
      }
      const { is } = await fromNew;
      if (old.is === "left") return await this.#arrive(old.voucher, signal);
      if (old.is === "locked") return this.#settleIn(old);
      if (old.is !== "vacant") throw new Stop("false_fleet");
      if (is === "vacant") return this.#settleIn({ is: "nowhere", version: old.version });
      return this.#settleIn({ is: "unvouched", hasRecord: is === "here" });
    } finally {
      for (const call of [atOld, atNew]) call.end("cancelled");
    }
  }

  /** A count with no record draws on the new fleet's budgets as it arrives. Only an enrollment needs to wait for that. */
  #locateOnAnyBudget(signal?: AbortSignal): Promise<Place> {
    return this.#locate(signal).catch((stop: unknown) => {
      const failure = toFailure(stop);
      if (failure.result !== "refused" || failure.obstacle !== "allowance_spent") throw stop;
      return this.#settleIn({ is: "between" });
    });
  }

  async #arrive(voucher: Uint8Array, signal?: AbortSignal): Promise<Place> {
    const { is } = await this.#step(this.next, { step: "arrive", from: this.from, voucher }, signal);
    if (is === "arrived" || is === "left" || is === "locked") return this.#settleIn({ is: "new" });
    if (!equalBytes(voucher.subarray(0, 16), destination(this.next.owner.fleet))) throw invalid(ASTRAY);
    return this.#settleIn(is === "here" ? { is: "unvouched", hasRecord: true } : { is: "between" });
  }

  #settleIn(place: Place): Place {
    this.session = ["old", "nowhere", "locked"].includes(place.is) ? this.old : this.next;
    this.#isLocated = place.is === "old" || place.is === "new";
    return place;
  }

  #ask({ tickets, credentials }: Session, call: Call): Promise<Heard> {
    return tickets.open("whereabouts", credentials, call, this.from).then(heard, (stop: unknown) => {
      if (hasMoved(toFailure(stop))) throw new Stop("moving");
      if (toFailure(stop).result !== "locked") throw stop;
      return { is: "locked" };
    });
  }

  #step(session: Session, move: Move, signal?: AbortSignal): Promise<Heard> {
    return this.#answerTo(session, move, signal).then(heard);
  }

  #answerTo(session: Session, move: Move, signal?: AbortSignal): Promise<Answer> {
    const { tickets, courier, credentials, owner } = session;
    let isInDoubt = false;
    // The other steps only finish what an earlier call began.
    const leaving = () =>
      void (isInDoubt = move.step === "offer" ? !!move.copy : move.step.startsWith("leave"));
    return during(this.#call(signal), async (call) => {
      for (let agains = 0; ; agains++) {
        const opened = await tickets.open("move", credentials, call);
        if (opened.kind !== "ticket") throw new Stop("false_fleet");
        const finish = sealFinish(opened.ticket, { kind: "move", account: owner.account, move });
        const answer = await courier.deliver(finish, credentials, call, leaving);
        // Another box may have had a copy while the token was good, or get one once the budget is raised.
        if (answer.kind === "allowance_spent") throw new Stop(answer.kind);
        if (answer.kind === "denied" && answer.denial !== "out_of_scope")
          throw new Stop(denied(answer.denial));
        if (answer.kind !== "again") return answer;
        await tickets.waitOutLag(agains, call);
      }
    }).catch((stop: unknown) => {
      throw new Stop(toFailure(stop, isInDoubt));
    });
  }

  #call(signal?: AbortSignal, deadlineMs = this.settings.deadlineMs): Call {
    return new Call(this.next.platform, { ...this.settings, deadlineMs }, signal);
  }
}

function heard(answer: Answer): Heard {
  if (answer.kind === "whereabouts") return answer.whereabouts;
  if (answer.kind === "locked") return { is: "locked" };
  if (answer.kind === "denied") throw new Stop(denied(answer.denial));
  // It has left, and an order could still undo that.
  if (answer.kind === "invalid" && answer.objection === "moved") throw new Stop("moving");
  if (answer.kind === "invalid")
    throw answer.objection === "malformed" ? invalid(OUTDATED) : new Stop(objected(answer.objection));
  throw new Stop(answer.kind === "allowance_spent" ? answer.kind : "false_fleet");
}

/** The old fleet has no record, and has counted nothing for this call. */
export const isGone = (outcome: Outcome): boolean => outcome.result === "no_account" || hasMoved(outcome);

const invalid = (reason: string): Stop => new Stop({ result: "invalid", reason });

/** For a call of which an earlier part may have taken effect. */
export function inDoubt(outcome: Outcome): Outcome {
  if (outcome.result === "denied" && !isOutOfScope(outcome)) return toFailure(new Stop(outcome), true);
  return outcome.result === "refused" ? { ...outcome, result: "unknown" } : outcome;
}
