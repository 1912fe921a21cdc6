// What an account has in doubt, whichever of its fleets a call went to.
//
// With a predecessor, one call of the app's is several requests, of two sessions. All that the app is told speaks of the
// whole call. And only one session has a bookmark at a time, so one receipt stands for every write in doubt.
//
// The two fleets' records make one history. Only the fleet that an attempt went to can settle it, and until then the
// same request is not made anew in either. Only the fleet that answers for the account can say what is in force.

import { ANY_WRITES, carried, merged, namesAWrite, type Bookmark } from "./bookmark.js";
import { toFailure, type Call } from "./call.js";
import { inDoubt, isGone, type Moving } from "./moving.js";
import { OBJECTIONS, Stop, isLocked, type Outcome } from "./outcome.js";
import { decodeReceipt, encodeReceipt } from "./protocol/receipt.js";
import type { Request } from "./request.js";
import type { Session } from "./session.js";
import type { Places } from "./store.js";
import { confirmWarning, warn, warns } from "./warnings.js";

/** Gives a request a deadline of its own. */
export type Timed = <T>(run: (call: Call) => Promise<T>) => Promise<T>;

export class Doubts {
  /** A deletion, an enrollment or a move may stop between its steps, with nothing in doubt in either session. */
  readonly #unfinished = new Set<string>();
  #isLoaded = false;

  /** The first session is with the file's own fleet. */
  constructor(
    private readonly sessions: [Session, ...Session[]],
    private readonly places: Places,
    stored?: string | null,
  ) {
    confirmWarning(this.#name);
    if (stored?.trim()) this.takeUp(stored);
    this.#load();
  }

  /** The session that has the bookmark. */
  get keeper(): Session | undefined {
    return this.sessions.find((it) => it.receipts.bookmark);
  }

  /** A store that cannot be read may hold any. */
  get receipt(): string | undefined {
    const unread = this.#isLoaded ? undefined : encodeReceipt(ANY_WRITES, this.sessions[0].owner);
    return this.keeper?.receipts.text ?? unread;
  }

  get passwordSetAt(): number | undefined {
    return this.sessions.find((it) => it.passwordSetAt)?.passwordSetAt;
  }

  acknowledge(): void {
    for (const it of this.sessions) it.anchor.acknowledge();
    this.places.tidy(this.keeper?.receipts.text);
  }

  sessionOf(receipt: string): Session | undefined {
    return this.sessions.find((it) => decodeReceipt(receipt, it.owner));
  }

  /** Adds a stored receipt, of either fleet or damaged, to the account's bookmark. */
  takeUp(receipt: string): void {
    const { keeper } = this;
    const session = this.sessionOf(receipt) ?? keeper ?? this.sessions[0];
    const stored = decodeReceipt(receipt, session.owner) ?? ANY_WRITES;
    session.receipts.bookmark = merged(session.receipts.bookmark, stored);
    if (!keeper || keeper === session) return;
    const [from, to] = namesAWrite(keeper.receipts.bookmark!) ? [session, keeper] : [keeper, session];
    handOver(from, to, carried(from.receipts.bookmark!, false));
  }

  /** Runs a call that may change what is in doubt. To make one shows that the app has had the last result. */
  async during(
    name: string,
    request: Request | undefined,
    timed: Timed,
    work: () => Promise<Outcome>,
  ): Promise<Outcome> {
    confirmWarning(this.#name);
    this.acknowledge();
    const call: Places["call"] = (this.places.call = { receipt: this.keeper?.receipts.text });
    const unread = this.places.store?.fetch && (await this.#fetch(timed));
    // Another account may have saved a receipt since.
    this.#load();
    for (const it of this.sessions)
      [it.passwordSetAt, it.knewLatest] = [undefined, !!it.receipts.bookmark?.isLatest];
    call.receipt = this.keeper?.receipts.text;
    if (unread && name !== "recover" && name !== "resume") this.turnDown().catch(() => {});
    const outcome =
      unread || (this.#isLoaded ? await work().catch(toFailure) : toFailure(new Stop("not_saved")));
    if (call.hasTurnedDown) this.#unmark();
    this.places.call = undefined;
    const hasSteps = name === "delete" || name === "move" || (name === "enroll" && this.sessions.length > 1);
    if (outcome.result === "unknown" && hasSteps) this.#unfinished.add(name);
    if (["locked", "active", "enrolled", "exists"].includes(outcome.result)) this.#unfinished.delete(name);
    // A repeat that stops short of the fleet which had the first call has settled nothing.
    const isRepeat = request && this.sessions.some((it) => it.repeatedBy(request));
    const isUnresumed = name === "resume" && this.receipt;
    if (isUnresumed || isRepeat || this.#unfinished.has(name)) return inDoubt(outcome);
    if (warns(outcome))
      warn(this.#name, this.sessions[0].platform, () => this.places.tidy(this.keeper?.receipts.text));
    return outcome;
  }

  /** Takes up what the store has on the disk, unless a call is under way, which does so itself. */
  async loadFromDisk(timed: Timed): Promise<void> {
    const unread = await this.#fetch(timed);
    if (this.places.call) return;
    this.#load();
    this.#isLoaded &&= !unread;
  }

  /** Gives the reason if it fails. */
  #fetch(timed: Timed): Promise<Outcome | undefined> {
    const fetch = async (call: Call) => {
      await call.waitFor("not_saved", async () =>
        this.places.store?.fetch?.().catch(() => call.end("not_saved")),
      );
      call.signal.throwIfAborted();
    };
    return timed(fetch).then(() => undefined, toFailure);
  }

  get #name(): string {
    return this.sessions[0].owner.account;
  }

  /** Comes before a request in this session's fleet, which alone knows whether the account has come from another. */
  async weighForeign(
    { tickets, credentials }: Session,
    request: Request | undefined,
    timed: Timed,
  ): Promise<void> {
    if (request?.purpose !== "exchange" || !this.places.hasForeign) return;
    let hasMoved = true;
    try {
      hasMoved = (await timed((call) => tickets.open("origin", credentials, call))).kind === "whereabouts";
    } catch (stop) {
      const failure = toFailure(stop);
      if (failure.result === "refused" || failure.result === "denied") {
        if (request.name !== "recover") this.turnDown().catch(() => {});
        throw stop;
      }
      // A box of 0.3.0 does not know the question. Otherwise there is no record to try, as the request will hear.
      if (!("reason" in failure) || failure.reason !== OBJECTIONS.malformed) return;
    }
    this.places.settleForeign(hasMoved);
    this.#load();
    if (!this.#isLoaded) throw new Stop("not_saved");
  }

  /** For a write that may never reach a session. One that is invalid has no request. */
  async announce(request: Request | undefined, timed: Timed): Promise<void> {
    const { keeper } = this;
    if (keeper) await timed((call) => keeper.announce(request && keeper.repeatedBy(request), call));
  }

  /** For a write that comes while another call is under way, and so is never made. */
  async turnDown(): Promise<void> {
    const { places } = this;
    if (places.call) places.call.hasTurnedDown = true;
    else this.#unmark();
    const receipt = places.call ? places.call.receipt : this.keeper?.receipts.text;
    if (receipt) await places.save(receipt);
    else places.tidy();
  }

  #unmark(): void {
    const receipts = this.keeper?.receipts;
    if (receipts) receipts.bookmark = { ...receipts.bookmark!, isLatest: false };
  }

  /** Makes a request in `moving.session`, heeding what is in doubt in the other. A `resume` has no request. */
  async here(
    moving: Moving,
    request: Request | undefined,
    run: (call: Call) => Promise<Outcome>,
    timed: Timed,
  ): Promise<Outcome> {
    const { session, old } = moving;
    if (this.places.hasForeign) await this.weighForeign(session, request, timed);
    const other = this.sessions.find((it) => it !== session)!;
    const mayAsk = other === old && request?.name !== "delete";
    const { name } = request ?? { name: "resume" };
    // An erasure in the new fleet turns the account to the old one. It is still the last word if that has no record.
    const mayBeTheLastWord = session === old && !moving.shouldMove && (name === "erase" || name === "resume");
    // Each fleet gets its own deletion.
    if (
      request ? name !== "delete" && other.repeatedBy(request) : other.receipts.bookmark?.hasUnnamed === false
    ) {
      [moving.session, other.isSuperseded] = [other, !mayBeTheLastWord];
      const outcome = await timed(run).finally(
        () => ([moving.session, other.isSuperseded] = [session, false]),
      );
      // A lock in the new fleet has not ended the record in the old one.
      if (moving.shouldMove && isLocked(outcome)) return toFailure(new Stop("maybe_changed"), true);
      if (!isGone(outcome)) return outcome;
    }
    if (request && other === old && moving.copied) session.inheritTypo(request, old, moving.copied);
    // A move copies the record, and so whichever password a write in doubt has left in it.
    const it = other.receipts.bookmark;
    if (it) {
      other.receipts.bookmark = { ...it, isLatest: false };
      const found = mayAsk && namesAWrite(it) ? await timed((call) => old.resume(call)) : undefined;
      const obstacle = found && "obstacle" in found && found.obstacle;
      if (obstacle === "cancelled") throw new Stop(obstacle);
      // A call goes to the new fleet only once the old one's record is gone.
      if (obstacle !== "overtaken" || other.receipts.text)
        handOver(other, session, carried(it, other === old, other.passwordSetAt));
    }
    const outcome = await timed(run);
    if (["key", "wrong", "locked"].includes(outcome.result)) other.anchor.remove();
    return ["enrolled", "changed", "erased"].includes(outcome.result) ? other.wrote(outcome) : outcome;
  }

  #load(): void {
    this.#isLoaded = this.places.load((receipt) => this.takeUp(receipt));
  }
}

function handOver(from: Session, to: Session, bookmark: Bookmark): void {
  [from.receipts.bookmark, from.passwordSetAt] = [undefined, undefined];
  to.receipts.bookmark = merged(to.receipts.bookmark, bookmark);
}
