// One request, by section 9 of docs/protocol.md: the rules that keep the promises, whatever the gateways do.

import { fromTrueFleet, type Attempt, type Sent, type Try } from "./attempt.js";
import { bookmarkOf, covering, keepsThePassword, verdictOn } from "./bookmark.js";
import { toFailure, type Call } from "./call.js";
import type { Intent } from "./memory.js";
import { Stop, denied, hasMoved, objected, recovered, type Outcome } from "./outcome.js";
import type { Answer } from "./protocol/messages.js";
import { spellingShown } from "./protocol/pepper.js";
import { isSameCost } from "./protocol/fleet.js";
import { intentOf, type Passwords, type Request } from "./request.js";
import type { Session } from "./session.js";
import type { Finding, Opened } from "./tickets.js";

/** A false box gets one uncounted guess for each share that is answered, so a try answers no more. */
const MOST_FINISHES = 4;
/** A record of this version can only be erased. */
const LAST_VERSION = 999;

/** How an attempt ends. A try that is `dead` has had no effect and never will, so a fresh `x` is no second guess. */
type Ending = Outcome | { result: "dead" };

export class Run {
  readonly #intent: Intent;
  readonly #date = Math.max(Date.now(), 0);
  /** It takes up an attempt that an earlier call left in doubt. */
  #isRepeat = false;
  /** A recall has found that no write in doubt has made its password wrong, as of this version. */
  #cleared = 0;
  /** How many have left since a box last proved that it has the record. A fresh `x` earns no more. */
  #finishes = 0;
  /** Its first ticket is from before it began, and so may be for a record that had long been replaced. */
  #hadATicket: boolean;

  constructor(
    private readonly session: Session,
    private readonly request: Request,
    private readonly call: Call,
    private readonly passwords: Passwords,
  ) {
    this.#intent = intentOf(request, passwords.pepper);
    this.#hadATicket = session.tickets.isHeld;
  }

  get #inDoubt(): Attempt | undefined {
    return this.session.memory.doubts.find(this.#intent.whole)?.attempt;
  }

  async toItsEnd(): Promise<Outcome> {
    const work = async () => (await this.#begin()) ?? this.#act();
    const outcome = await this.session.run(work, () => !!this.#inDoubt);
    // The write may have put its ticket out of date.
    if (this.#inDoubt && this.#inDoubt.kind !== "recover") this.session.tickets.drop();
    return outcome;
  }

  async #begin(): Promise<Outcome | undefined> {
    const [{ receipts, tickets }, { name }] = [this.session, this.request];
    const [it, resets] = [receipts.bookmark, name === "reset" || name === "repair"];
    if (name !== "recover") await this.session.announce(this.#inDoubt, this.call);
    if ((resets || name === "change") && !receipts.places.exist) throw new Stop("not_saved");
    this.#isRepeat = !!this.#inDoubt;
    // A write asks whatever the version, since its own name is about to take the other's place.
    if (name === "recover") this.#cleared = it?.floor ?? 0;
    if (name === "change" && !this.#isRepeat) this.session.checkScope("change");
    if ((name === "enroll" || name === "repair") && !this.#isRepeat) {
      // A token for another job has no tag, and that is not what is wrong with it.
      this.session.checkScope(name === "repair" ? "reset" : name);
      this.session.checkPepper(name === "repair" ? "stored_key" : "new_record");
    }
    if (name === "delete" && !this.#isRepeat && !this.session.fleet.predecessor) {
      // A status is invalid if the key may be in a predecessor that the file leaves out.
      const status = await this.session.status(this.call);
      if (status.result !== "active" && status.result !== "no_account") return status;
    }
    // An older ticket could pass it off as earlier than a reset that ended before it, whose password would then stay.
    if (resets) tickets.drop();
    return this.#isRepeat ? undefined : this.#recallTypo();
  }

  /** Gives an outcome if this password has been called wrong, and the record is still the same. */
  async #recallTypo(): Promise<Outcome | undefined> {
    const { memory, tickets, credentials } = this.session;
    const typo = memory.typos.find(this.#intent.current);
    if (!typo) return undefined;
    // Of an inherited one, this fleet has only the count.
    const { fate, present } = typo.isInherited
      ? { fate: await tickets.open("status", credentials, this.call), present: await this.#present() }
      : unlessLocked(await tickets.inquire(typo.name, credentials, this.call));
    if (present > typo.first) memory.typos.forget(this.#intent.current);
    if (!("guessesLeft" in fate) || present > typo.last) return undefined;
    return this.session.wasWrong(typo.name, fate.guessesLeft, present > typo.first);
  }

  async #act(): Promise<Outcome> {
    const { request, passwords } = this;
    for (let attempt = this.#inDoubt; ;) {
      attempt ??= request.attempt(await passwords.stretchWhileOpening());
      // A box would say the same to the old `Finish`, but with the count of that day, and not whether it is dead.
      const recalled = attempt.sent && attempt.name && (await this.#recall(attempt, attempt.sent));
      // Its own try has had no verdict, but another with its password may have had one since. That settles nothing.
      const typo = attempt.sent && (!recalled || recalled.result === "dead") && (await this.#recallTypo());
      if (typo && !recalled) return typo;
      const ending = typo || recalled || (await this.#settle(attempt));
      this.session.memory.doubts.forget(this.#intent.whole);
      this.session.receipts.strike(attempt.name);
      if (ending.result === "dead") {
        [attempt, this.#isRepeat] = [undefined, false];
      } else if (ending.result === "key" && request.withKey) {
        attempt = await this.#rewrap(attempt, ending.key);
      } else {
        return ending;
      }
    }
  }

  /** The second half of a change of password, for the key that this attempt has just read. */
  async #rewrap({ deed, sent }: Attempt, key: Uint8Array): Promise<Attempt> {
    try {
      this.passwords.current = (deed as Try).password;
      await this.passwords.stretchNew();
      const next = this.request.withKey!(this.passwords, key, sent!.last);
      [(next.deed as Try).keyIsIn, this.#finishes] = [sent!.ticket, 0];
      return next;
    } finally {
      key.fill(0);
    }
  }

  /** Sends the attempt until an answer settles it, or throws a `Stop`. */
  async #settle(attempt: Attempt): Promise<Ending> {
    const [{ deed }, { tickets }] = [attempt, this.session];
    // A reset answers no share, and goes on until its deadline.
    for (let agains = 0; this.#finishes < MOST_FINISHES || deed.kind === "reset"; agains++) {
      // A repeat seals anew too. A gateway may have kept an answer to the old `Finish`, and a reset's could count as
      // before a write that ended before this repeat began.
      const sent = await this.#seal(attempt);
      if ("result" in sent) return sent;
      // If the record has moved on, no box lags, and to wait would only lose the next race too.
      if (sent.last > (attempt.sent?.last ?? 0)) agains = 0;
      this.#finishes += 1;
      const answer = await this.#send(attempt, sent);
      if (deed.kind === "enroll" && answer.kind === "vacant" && answer.version > deed.version) {
        // Every copy so far names an earlier version, and versions only rise.
        [deed.version, attempt.sent, this.#isRepeat] = [answer.version, undefined, false];
        this.session.memory.doubts.forget(this.#intent.whole);
        continue;
      }
      const ending = await this.#read(attempt, sent, answer);
      if (ending?.result === "key" && attempt.kind === "password") {
        // If the key is another, a rollback has ended every ticket under which the earlier one left.
        const { aim, keyIsIn } = (await this.#rewrap(attempt, ending.key)).deed as Try;
        Object.assign(deed, { aim, keyIsIn });
        // That was no lag.
        agains--;
        continue;
      }
      if (ending) return ending;
      tickets.drop();
      if (answer.kind === "exchange" && answer.version > sent.last) {
        tickets.hold(answer);
        if (deed.kind !== "try") continue;
        // To a try, the next ticket says all that a recall would.
        sent.first = answer.version;
        if (answer.isSameKey && deed.onlyFrom)
          [deed.onlyFrom, deed.keyIsIn] = [answer.version, answer.ticket];
        if (attempt.isOutdatedBy(answer)) return this.#bury(attempt, answer.version);
      } else if (agains > 0) await tickets.waitOutLag(agains - 1, this.call);
    }
    return this.#overtaken(attempt);
  }

  async #send(attempt: Attempt, sent: Sent): Promise<Answer> {
    const { session } = this;
    const answer = await session.courier.deliver(sent.finish, session.credentials, this.call, () => {
      attempt.sent = sent;
      session.memory.keep(this.#intent, attempt);
    });
    if (!sent.unanchored || answer.kind !== "invalid" || answer.objection !== "malformed") return answer;
    [sent.finish, sent.unanchored, session.ticketOfAnOldFleet] = [sent.unanchored, undefined, sent.ticket];
    return this.#send(attempt, sent);
  }

  /** Gives the next `Finish`, unless the attempt turns out to have ended. No retry gets round these checks. */
  async #seal(attempt: Attempt): Promise<Sent | Ending> {
    const [{ session, passwords }, { deed, sent, kind, name }] = [this, attempt];
    let opened: Opened;
    try {
      opened = await session.open(this.request.purpose, this.call, deed.kind !== "try");
    } catch (stop) {
      const why = sent && stop instanceof Stop && typeof stop.why !== "string" && stop.why;
      // What is in doubt when an account leaves the fleet is settled as after any erasure.
      const said = why && (hasMoved(why) ? "no_account" : why.result);
      // A try may be the very one that locked the account, and a reset may have come before its erasure. Only their
      // `Finish` can hear that.
      if (name && said === (deed.kind === "try" ? "locked" : "no_account")) return sent!;
      if (said === "no_account") return this.#overtaken(attempt);
      throw stop;
    }
    // With another pepper than the record's, a right password would be counted wrong, and a reset would leave a record
    // that the right pepper cannot open. Only a repair is meant to replace such a record.
    const hasOtherPepper =
      name && this.request.name !== "repair" && !spellingShown(opened.ticket, passwords.pepper);
    // No proof goes to a version that another write in doubt may have made, since that may have another password.
    const [others, highest] = [
      deed.kind === "try" && session.receipts.besides(name),
      session.tickets.highestVersion,
    ];
    const isGuarded = others && highest > this.#cleared;
    // What has left for an earlier record may have come first.
    if (
      sent &&
      sent.last < highest &&
      (isGuarded || hasOtherPepper || (this.#isRepeat && deed.kind === "try"))
    ) {
      const recalled = await this.#recall(attempt, sent);
      if (recalled) return recalled;
      if (hasOtherPepper && sent.first > sent.last) return toFailure(new Stop("other_pepper"));
    } else if (sent && sent.first < highest && deed.kind === "try" && this.#hadATicket) {
      // Otherwise a `wrong` might be the earlier record's, and could not spare the same typo.
      this.#hadATicket = false;
      const recalled = await this.#recall(attempt, sent, true);
      if (recalled) return recalled;
      if (!session.tickets.isHeld) return this.#seal(attempt);
    }
    if (isGuarded) {
      await this.#guard();
      return this.#seal(attempt);
    }
    if (attempt.isOutdatedBy(opened)) return sent ? this.#overtaken(attempt) : { result: "dead" };
    // A reset outlives the record that it was made for, and the next may have another cost.
    if (deed.kind === "reset" && !isSameCost(deed.record.cost, session.termsFor("new").cost))
      deed.record = (await passwords.stretchNew())!.record(this.request.key!, session.owner);
    let next: Sent;
    try {
      if (hasOtherPepper) throw new Stop("other_pepper");
      if (["reset", "try"].includes(deed.kind) && highest > session.actsUpTo) throw new Stop("overtaken");
      // A change of password begins with a recovery. A typo in that must cost no guess if no record can follow.
      if (this.request.name === "change" && !sent && highest >= LAST_VERSION)
        throw new Stop(objected("too_many_changes"));
      const anchor = () =>
        opened.ticket === session.ticketOfAnOldFleet
          ? undefined
          : (session.memory.typos.find(this.#intent.current)?.anchor ?? session.anchor.get());
      next = attempt.seal(opened, session.owner.account, session.memory.unrefunded, anchor);
    } catch (stop) {
      session.tickets.drop();
      throw stop;
    }
    if (kind === "recover" || kind === "enroll" || kind === "delete") return next;
    const { first, last } = next;
    const own = bookmarkOf({ kind, name: name!, first, last, date: this.#date });
    await session.receipts.save(covering(session.receipts.bookmark, own), this.call);
    return next;
  }

  /** Gives an ending only for an answer that every box would give from now on. Without one, open again. */
  async #read(attempt: Attempt, sent: Sent, answer: Answer): Promise<Ending | undefined> {
    const [{ session }, { kind, name }, isTry] = [this, attempt, attempt.deed.kind === "try"];
    switch (answer.kind) {
      case "key": {
        if (kind !== "recover" && kind !== "password") return undefined;
        const key = fromTrueFleet(() => sent.proved!.openParcel(answer.proof, answer.parcel));
        [session.memory.unrefunded, session.versionOfTheKey] = [[], sent.last];
        // The app now sees which key is in force, and such a bookmark has no more to say.
        if (!this.request.withKey && keepsThePassword(session.receipts.bookmark))
          session.receipts.tell(sent.last);
        return recovered(key, answer.guessesLeft);
      }
      case "wrong":
        return isTry ? session.wasWrong(name!, answer.guessesLeft, false) : undefined;
      case "repeated":
        return isTry ? session.wasWrong(name!, answer.guessesLeft, false, sent.anchor) : undefined;
      case "changed":
        return name && kind !== "recover" ? session.changed(kind) : undefined;
      case "enrolled":
        if (kind !== "enroll") return undefined;
        // An enrollment hears this even once its record is gone.
        return (
          (this.#isRepeat && (await this.#ifReplaced(attempt, await this.#present()))) ||
          session.wrote({ result: "enrolled", guessesLeft: answer.guessesLeft })
        );
      case "exists":
        return kind === "enroll" ? { result: "exists" } : undefined;
      // These two speak for this `Finish` alone. An earlier one, under another ticket, may have done more.
      case "no_account":
        session.tickets.drop();
        // A reset hears it only if no copy is done, and every version that it named is gone.
        return sent.copies === 1 || kind === "reset" ? { result: "no_account" } : this.#overtaken(attempt);
      case "invalid":
        session.tickets.drop();
        if (answer.objection === "moved" && name) {
          const isInDoubt = isTry && sent.copies > 1;
          return isInDoubt ? this.#overtaken(attempt) : objected(answer.objection);
        }
        if (sent.copies === 1 || answer.objection === "other_key" || answer.objection === "parked")
          return objected(answer.objection);
        if (!name || answer.objection !== "too_many_changes") throw new Stop("overtaken");
        // Every copy under this version has the same flaw, and a recall shows whether an earlier one did more.
        return (await this.#recall(attempt, sent)) ?? objected(answer.objection);
      // The scope is in the ticket, so every box denies every copy of this `Finish`.
      case "denied":
        if (sent.copies === 1 && answer.denial === "out_of_scope") return denied(answer.denial);
        throw new Stop(denied(answer.denial));
      case "locked":
        throw new Stop({ result: "locked" });
      // It speaks for this `Finish` alone. An earlier one, under another ticket, may yet find room.
      case "barred":
        session.tickets.drop();
        if (sent.copies === 1) return toFailure(new Stop("allowance_spent"));
        throw new Stop("allowance_spent");
      case "allowance_spent":
        throw new Stop(answer.kind);
      default:
        return undefined;
    }
  }

  /** Another write is in the way. The fleet knows whether a try that has left came first, so ask it. */
  async #overtaken(attempt: Attempt): Promise<Ending> {
    const recalled =
      attempt.deed.kind === "try" && attempt.sent && (await this.#recall(attempt, attempt.sent));
    if (recalled) return recalled;
    throw new Stop("overtaken");
  }

  /**
   * Asks what became of the request's own try or reset. Gives nothing if it has had no effect, and still may. One that
   * `persists` goes on even if it is dead, since the fleet must know that it has lost a race.
   */
  async #recall(attempt: Attempt, sent: Sent, persists = false): Promise<Ending | undefined> {
    const { session } = this;
    // What this very call has done needs no date.
    const { fate, present } = await session.tickets.inquire(
      attempt.name!,
      session.credentials,
      this.call,
      this.#isRepeat,
    );
    if (fate.kind === "unseen" && session.isSuperseded) {
      // These two would go on to a later record here as well.
      if (this.request.name === "recover" || attempt.kind === "reset") {
        if (present > sent.last) return { result: "no_account" };
        // It may yet arrive, so it stays in the bookmark.
        session.memory.doubts.forget(this.#intent.whole);
        throw new Stop({ result: "no_account" });
      }
      if (present <= sent.last) throw new Stop("overtaken");
    }
    if (fate.kind === "unseen") {
      // A reset goes on from version to version, since it tries no password.
      if (present > sent.last && attempt.kind !== "reset" && !persists) return this.#bury(attempt, present);
      sent.first = present;
      return undefined;
    }
    if (fate.kind === "changed") {
      if (!this.#isRepeat || attempt.kind === "recover") return this.#read(attempt, sent, fate);
      return (await this.#ifReplaced(attempt, present)) ?? session.changed(attempt.kind, present);
    }
    // A recall has the present count, which another try may have been told. The `Finish` hears the one that it left.
    const own = this.#isRepeat ? fate : await this.#send(attempt, sent);
    return session.wasWrong(
      attempt.name!,
      (own.kind === "wrong" ? own : fate).guessesLeft,
      present > sent.first || session.isSuperseded,
    );
  }

  /** The try has had no effect, and every version that it named is gone. */
  async #bury(attempt: Attempt, present: number): Promise<Ending> {
    // A repeated write goes no further: its password was right for a record that is gone, and may be wrong for this
    // one. Any other request goes on as if it began now.
    if (!this.#isRepeat || this.request.name === "recover") return { result: "dead" };
    const mayBeOurs = present > (this.session.receipts.besides(attempt.name)?.floor ?? present);
    const obstacle = mayBeOurs ? await this.session.explain(present, this.call) : "overtaken";
    if (!obstacle) return this.#bury(attempt, await this.#present());
    this.session.receipts.tell(present);
    return toFailure(new Stop(obstacle));
  }

  /** The app will go by a repeat's success. So its record must be in force, with no later write on its way. */
  async #ifReplaced(attempt: Attempt, present: number): Promise<Outcome | undefined> {
    const [{ kind, name, sent }, { receipts, memory }] = [attempt, this.session];
    // A reset that lost a race is done, though its password is wrong.
    const against = [receipts.besides(name), memory.typos.get(this.#intent.next)];
    const [mayBeFollowed, isRefuted] = against.map((it) => it && it.last >= present);
    const isInForce = present <= sent!.first + 1 && !this.session.isSuperseded;
    if (isInForce && !mayBeFollowed && !memory.mayEnrollAt(present) && !isRefuted) return undefined;
    const obstacle = name && !isRefuted ? await this.session.explain(present, this.call) : "maybe_changed";
    if (!obstacle) return this.#ifReplaced(attempt, await this.#present());
    receipts.tell(present);
    // These have done away with their own password. They stay in doubt, and so are never made anew.
    if (kind === "password" || kind === "erase") throw new Stop(obstacle);
    return toFailure(new Stop(obstacle), true);
  }

  /** The try goes on if no write in doubt can have made its password wrong. Otherwise the app is told, once. */
  async #guard(): Promise<void> {
    const { receipts, memory } = this.session;
    const [it, found] = await this.session.recallBookmark(this.call);
    const { fate } = unlessLocked(found);
    const present = (this.#cleared = this.session.tickets.highestVersion);
    // The app has been told of this version already.
    if (present <= it.floor) return;
    const verdict = verdictOn(it, fate.kind === "changed", present);
    const isHarmless =
      keepsThePassword(it) ||
      it.kind === "erase" ||
      memory.doubtOf(it)?.intent.next === this.#intent.current.folded;
    if (verdict === "unchanged" || (verdict === "in_force" && isHarmless)) return;
    // Unless it was the latest, the person may think of a later change, which never left.
    const isUnclear = verdict === "unsure" || (verdict === "in_force" && !this.session.knewLatest);
    const plain = verdict === "overtaken" ? verdict : "earlier_change";
    const obstacle = isUnclear ? await this.session.explain(present, this.call) : plain;
    if (!obstacle) return this.#guard();
    receipts.tell(verdict === "in_force" ? Infinity : present);
    throw new Stop(obstacle);
  }

  #present(): Promise<number> {
    return this.session.tickets.present(this.session.credentials, this.call);
  }
}

/** For another request's try or write, whose tenth wrong guess means only that the account is locked. */
function unlessLocked(found: Finding): Finding {
  if (found.fate.kind === "wrong" && found.fate.guessesLeft === 0) throw new Stop({ result: "locked" });
  return found;
}
