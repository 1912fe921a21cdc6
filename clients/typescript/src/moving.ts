// An account whose fleet file names a predecessor, by section 11 of docs/protocol.md: which of the two fleets a call
// goes to, and the move between them.

import { equalBytes } from "@noble/curves/utils.js";
import { Call, during, toFailure } from "./call.js";
import type { Settings } from "./options.js";
import { Stop, denied, hasMoved, isOutOfScope, objected, type Outcome } from "./outcome.js";
import { sealFinish } from "./protocol/envelope.js";
import type { Answer, Move, Whereabouts } from "./protocol/messages.js";
import { destination, parkingId } from "./protocol/moving.js";
import { Secrets, jobFor, resetSecret } from "./protocol/password.js";
import { decodeReceipt } from "./protocol/receipt.js";
import { normalised } from "./protocol/spelling.js";
import type { Session } from "./session.js";

/** How long an account that the old fleet has waits for the new one, which alone can show that claim to be outdated. */
const NEW_FLEETS_SAY_MS = 2000;

const TAKEN = "this name is taken or locked in the new fleet, so the key stays in the old one";
const EVICTED =
  "this account has left the old fleet, and something else has taken its name in the new one; enroll under a new name";
const UNSPELLABLE = "a new record cannot have this password; change it, and then move";

/** A number is the record's version in the old fleet. For `nowhere`, that fleet will say whether the name is locked. */
type Place = number | "nowhere" | "new" | "taken";
type Heard = Whereabouts | { is: "locked" };
/** Makes a call in `Moving.session`. */
type Here = () => Promise<Outcome>;

export class Moving {
  /** With the fleet that calls go to. */
  session: Session;
  /** That fleet is known to have the account. For the new one, that is for good. */
  #isLocated = false;

  /** `from` is the old fleet's id and root. */
  constructor(
    readonly old: Session,
    private readonly next: Session,
    private readonly from: Uint8Array,
    private readonly settings: Settings,
  ) {
    this.session = old.receipts.text ? old : next;
  }

  get shouldMove(): boolean {
    return this.#isLocated && this.session === this.old;
  }

  /** Says whether there is a fleet to prepare with. */
  async locateAhead(signal: AbortSignal): Promise<boolean> {
    return this.#isLocated || typeof (await this.#locate(false, signal).catch(toFailure)) !== "object";
  }

  sessionOf(receipt: string): Session {
    return decodeReceipt(receipt, this.old.owner) ? this.old : this.next;
  }

  /** Makes the call in whichever fleet has the account. This and `move` may throw a `Stop`. */
  async route(name: string, here: Here, signal?: AbortSignal): Promise<Outcome> {
    // What is in doubt in the old fleet is settled there, even if another device has moved the account since.
    if (this.shouldMove && name !== "enroll" && name !== "delete") {
      const outcome = await here();
      if (!isGone(outcome)) return outcome;
    }
    const place = await this.#locate(name === "enroll", signal).catch((stop: unknown) => {
      if (name !== "delete" || toFailure(stop).result !== "no_account") throw stop;
      // The name has left with no record, and an enrollment may be on its way.
      return this.#visitTheNew();
    });
    if (place === "taken" || (typeof place === "number" && name === "enroll")) return { result: "exists" };
    const outcome = await here();
    // A copy of the record may be parked.
    if (name === "delete" && place !== "new" && outcome.result === "locked") {
      [this.session, this.#isLocated] = [this.next, false];
      return inDoubt(await here());
    }
    if (place === "new" || !(place === "nowhere" ? hasMoved : isGone)(outcome)) return outcome;
    await this.#locate(false, signal);
    return here();
  }

  async move(password: string, recover: Here, status: Here, signal?: AbortSignal): Promise<Outcome> {
    const version = await this.#locate(false, signal);
    if (typeof version === "number") {
      this.old.checkScope("move");
      this.next.checkScope("enroll");
      const found = await recover();
      if (found.result === "key") {
        const handing = this.#handOver(password, found.key, version, signal);
        const failure = await handing.finally(() => found.key.fill(0));
        if (failure) return failure;
      } else if (!isGone(found)) return found;
      const now = await this.#locate(false, signal);
      if (typeof now === "number") throw now === version ? invalid(TAKEN) : new Stop("overtaken");
    }
    return inDoubt(await status());
  }

  /**
   * The old fleet was at `version` before it gave this key for this password. If it still is when the account leaves,
   * then no write came between, and the parked record is a true copy.
   */
  async #handOver(
    password: string,
    key: Uint8Array,
    version: number,
    signal?: AbortSignal,
  ): Promise<Outcome | undefined> {
    if (normalised(password, "folded") === "") throw invalid(UNSPELLABLE);
    const { old, next, from } = this;
    const [id, record] = [
      parkingId(key, next.owner, version),
      (await this.#stretch(password, signal)).record(key, next.owner),
    ];
    const parked = await this.#step(next, { step: "park", id, from, version, record }, signal);
    if (parked.is !== "parked") return undefined;
    try {
      const [to, secret] = [destination(next.owner.fleet, id), resetSecret(key, old.owner)];
      const left = await this.#step(old, { step: "leave", version, to, secret }, signal);
      if (left.is === "left") await this.#arrive(left.voucher, signal);
      return undefined;
    } catch (stop) {
      return inDoubt(toFailure(stop));
    }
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

  /**
   * Finds the fleet that has the account, and finishes a move that was cut off. A name that `enrolls` moves first, so
   * that it keeps its count, and no older app can enroll it in the old fleet as well.
   */
  async #locate(enrolls: boolean, signal?: AbortSignal): Promise<Place> {
    if (this.#isLocated && this.session === this.next) return "new";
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
      if (first?.is === "arrived") return this.#settleIn("new");
      let old = await fromOld;
      if (old.is === "here") return this.#settleIn(old.version);
      if ((await fromNew).is !== "vacant" && old.is === "vacant")
        return enrolls && (await fromNew).is === "here" ? "taken" : this.#visitTheNew();
      if (old.is === "vacant" && enrolls) {
        const to = destination(this.next.owner.fleet);
        old = await this.#step(this.old, { step: "leave", version: old.version, to }, signal);
        if (old.is === "vacant") throw new Stop("overtaken");
      }
      if (old.is === "left") return await this.#arrive(old.voucher, signal);
      return this.#settleIn(old.is === "here" ? old.version : "nowhere");
    } finally {
      for (const call of [atOld, atNew]) call.end("cancelled");
    }
  }

  async #arrive(voucher: Uint8Array, signal?: AbortSignal): Promise<Place> {
    const { is } = await this.#step(this.next, { step: "arrive", from: this.from, voucher }, signal);
    // The token's scope allows no enrollment.
    if (is === "vacant" && equalBytes(voucher.subarray(0, 16), destination(this.next.owner.fleet)))
      throw new Stop({ result: "no_account" });
    if (is !== "arrived" && is !== "left" && is !== "locked") throw invalid(EVICTED);
    return this.#settleIn("new");
  }

  /** For one call only, since the name's count has not arrived. */
  #visitTheNew(): Place {
    [this.session, this.#isLocated] = [this.next, false];
    return "new";
  }

  #settleIn(place: Place): Place {
    [this.session, this.#isLocated] = [place === "new" ? this.next : this.old, place !== "nowhere"];
    if (place === "new") {
      this.old.receipts.tell(Infinity);
      this.old.receipts.acknowledge();
    }
    return place;
  }

  #ask({ tickets, credentials }: Session, call: Call): Promise<Heard> {
    return tickets.open("whereabouts", credentials, call, this.from).then(heard, (stop: unknown) => {
      if (toFailure(stop).result !== "locked") throw stop;
      return { is: "locked" };
    });
  }

  #step({ tickets, courier, credentials, owner }: Session, move: Move, signal?: AbortSignal): Promise<Heard> {
    return during(this.#call(signal), async (call) => {
      for (let agains = 0; ; agains++) {
        const opened = await tickets.open("move", credentials, call);
        if (opened.kind !== "ticket") throw new Stop("false_fleet");
        const finish = sealFinish(opened.ticket, { kind: "move", account: owner.account, move });
        const answer = await courier.deliver(finish, credentials, call);
        if (answer.kind !== "again") return heard(answer);
        await tickets.waitOutLag(agains, call);
      }
    });
  }

  #call(signal?: AbortSignal): Call {
    return new Call(this.next.platform, this.settings, signal);
  }
}

function heard(answer: Answer): Heard {
  if (answer.kind === "whereabouts") return answer.whereabouts;
  if (answer.kind === "locked") return { is: "locked" };
  if (answer.kind === "denied") throw new Stop(denied(answer.denial));
  if (answer.kind === "invalid") throw new Stop(objected(answer.objection));
  throw new Stop(answer.kind === "allowance_spent" ? answer.kind : "false_fleet");
}

/** The old fleet has no record, and has counted nothing for this call. */
const isGone = (outcome: Outcome): boolean => outcome.result === "no_account" || hasMoved(outcome);

const invalid = (reason: string): Stop => new Stop({ result: "invalid", reason });

/** For a call of which an earlier part may have taken effect. */
function inDoubt(outcome: Outcome): Outcome {
  if (outcome.result === "denied" && !isOutOfScope(outcome)) return toFailure(new Stop(outcome), true);
  return outcome.result === "refused" ? { ...outcome, result: "unknown" } : outcome;
}
