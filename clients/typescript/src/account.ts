// The calls that an app makes. Each does its own retries.

import type { Verdicts } from "./anchor.js";
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { Attempt } from "./attempt.js";
import { Call, during, toFailure } from "./call.js";
import { Doubts, type Timed } from "./doubts.js";
import { Moving } from "./moving.js";
import type { CallOptions, Settings } from "./options.js";
import { denied } from "./outcome.js";
import type { Active, Changed, Enrolled, Erased, Exists, Failure, Key, Outcome, Wrong } from "./outcome.js";
import { onAbort, type Platform } from "./platform/platform.js";
import { parseCredentials, type Credentials } from "./protocol/credentials.js";
import type { Fleet, Owner, Stretching } from "./protocol/fleet.js";
import { markOfKey } from "./protocol/marks.js";
import { EMPTY, resetSecret } from "./protocol/password.js";
import { join } from "./protocol/primitives.js";
import { canNormalise, type Spelling } from "./protocol/spelling.js";
import { Passwords, type Request } from "./request.js";
import { Run } from "./run.js";
import { Session } from "./session.js";
import { Places, itemsOf, storeIn } from "./store.js";
import { weaknessOf } from "./strength.js";
import { Typing, type Field } from "./typing.js";

/** After these no password will be typed again. */
const ENDS_THE_SCREEN: Outcome["result"][] = ["key", "enrolled", "changed", "erased", "locked"];

/** The package exports none of these, so no app can call what they name. */
export const KEEP_TO = Symbol("keep to");
export const ANCHOR_AT = Symbol("anchor at");
export const GOT_ITS_KEY_AT = Symbol("got its key at");
export const GO_ON_MOVING = Symbol("go on moving");
export const MAY_HOLD = Symbol("may hold");
export const PARKED = Symbol("parked");
export const PRESENT = Symbol("present");
export const SPELLING = Symbol("spelling");

/** Every write takes an account to its next version, but a rollback gives that out again. It gives no mark out again. */
export type Present = { fleet: string; version: number; marks?: { key: string; record: string } };

/** No call can be made with this name or these credentials. Nothing was sent. */
export class BadAccount extends Error {
  constructor(readonly outcome: Failure) {
    super("reason" in outcome ? outcome.reason : outcome.result);
  }
}

/**
 * One account on one phone. Keep it for as long as the password screen is shown: it holds the ticket that makes
 * the next try quick, and recognises a password that is typed again after `unknown` or `wrong`. Then let go of it.
 */
export class Account {
  readonly #platform: Platform;
  readonly #settings: Settings;
  readonly #fleet: Fleet;
  /** With the file's own fleet. */
  readonly #own: Session;
  /** Only if the file names a predecessor. */
  readonly #moving?: Moving;
  readonly #doubts: Doubts;
  readonly #typing: Typing;
  readonly #cost: Stretching;
  /** The worker and its memory are kept until this aborts. */
  #screen?: AbortController;
  #preparing?: Call;
  #isBusy = false;

  constructor(
    platform: Platform,
    fleet: Fleet,
    name: string,
    credentials: string,
    settings: Settings,
    verdicts: Verdicts,
    fetchOld = platform.fetch,
  ) {
    if (!name.isWellFormed() || name === "" || join(name).length > 255) {
      throw new BadAccount(invalid("an account name must be 1 to 255 bytes of UTF-8"));
    }
    if (settings.site !== undefined && !fleet.sites[settings.site]) {
      throw new BadAccount(invalid(`the site must be below ${fleet.sites.length}`));
    }
    [this.#platform, this.#settings, this.#fleet] = [platform, settings, fleet];
    this.#cost = fleet.stretching;
    this.#typing = new Typing(platform, (field, text) => this.#session.jobFor(field, text));
    const [[forOwn, forOld], old] = [checkedEach(credentials, fleet, name), fleet.predecessor];
    const ownerIn = ({ id }: Fleet) => ({ fleet: id, account: name });
    const place = settings.keepReceiptsIn;
    const store =
      typeof place === "string"
        ? platform.folder?.(place)
        : place && storeIn(platform.durable?.(place) ?? itemsOf(place), platform.spareStorage);
    const places = new Places((old ? [fleet, old] : [fleet]).map(ownerIn), store, settings.onReceipt);
    const sessionWith = (it: Fleet, platform: Platform, credentials: Credentials) => {
      const site = it.sites[settings.site ?? 0] && settings.site;
      return new Session(platform, it, { ...settings, site }, ownerIn(it), credentials, places, verdicts);
    };
    this.#own = sessionWith(fleet, platform, forOwn);
    const inOld = old && sessionWith(old, { ...platform, fetch: fetchOld }, forOld!);
    this.#doubts = new Doubts(inOld ? [this.#own, inOld] : [this.#own], places, settings.storedReceipt);
    if (inOld) this.#moving = new Moving(inOld, this.#own, join(old.id, old.root!), settings);
  }

  get #session(): Session {
    return this.#moving?.session ?? this.#own;
  }

  get #owner(): Owner {
    return this.#session.owner;
  }

  /** Takes newer credentials for the same account, and keeps what is known of tries in doubt. */
  renew(credentials: string): void {
    const [forOwn, forOld] = checkedEach(credentials, this.#fleet, this.#owner.account);
    this.#own.renew(forOwn);
    this.#moving?.old.renew(forOld!);
    this.#typing.update();
  }

  /**
   * Does all that needs no password, so that the next call waits for one round trip and one commit. Call it when
   * the password screen appears, and do not wait for it. A failure is left for the next call to find and report.
   * Afterwards a browser probes the gateway once a second for 15 s, and leaves one that is slow.
   * Abort the signal if the screen is closed without success, which wipes what was typed and frees the worker.
   */
  async prepare({ signal }: CallOptions = {}): Promise<void> {
    if (this.#isBusy) return;
    this.#openScreen(signal);
    this.#preparing?.end("cancelled");
    const call = (this.#preparing = new Call(this.#platform, this.#settings, signal));
    if (this.#moving && !(await this.#moving.locateAhead(call.signal))) return call.end("cancelled");
    await this.#session.prepare(call);
    // This outlasts `prepare`. The next call ends it, and so does the signal.
    call.liftDeadline();
    void this.#session.lookOut(call).finally(() => call.end("cancelled"));
    this.#typing.update(); // The box may have named other terms.
  }

  /**
   * Takes a field's whole text after each change, and "" when it is cleared. After `prepare`, the latest text is
   * stretched while the person types. This returns at once and sends nothing. The call must still pass the text.
   */
  typed(field: Field, text: string): void {
    this.#typing.typed(field, text);
  }

  /** Stores a 32-byte key under a password. */
  enroll(password: string, key: Uint8Array, options?: CallOptions): Promise<Enrolled | Exists | Failure> {
    const copy = Uint8Array.from(key);
    const attempt: Request["attempt"] = ({ next }) =>
      new Attempt({
        kind: "enroll",
        id: randomBytes(16),
        version: 0,
        record: next!.record(copy, this.#owner),
      });
    return this.#ask({ name: "enroll", purpose: "write", next: password, key: copy, attempt }, options);
  }

  /** Makes one try. A wrong password costs one guess, here and in the next three calls, and a right one none. */
  recover(password: string, options?: CallOptions): Promise<Key | Wrong | Failure> {
    return this.#ask({ ...this.#recovery(password), name: "recover" }, options);
  }

  /** Puts the same key under a new password. No box can wrap the key anew, so this recovers it first. */
  changePassword(
    password: string,
    newPassword: string,
    options?: CallOptions,
  ): Promise<Changed | Wrong | Failure> {
    const withKey: Request["withKey"] = ({ current, next }, key, version) =>
      Attempt.toTry(
        current!,
        this.#owner,
        { kind: "change", record: next!.record(key, this.#owner) },
        version,
      );
    return this.#ask({ ...this.#recovery(password), name: "change", next: newPassword, withKey }, options);
  }

  /** Puts a new 32-byte key under the same password. */
  replaceKey(password: string, key: Uint8Array, options?: CallOptions): Promise<Changed | Wrong | Failure> {
    const copy = Uint8Array.from(key);
    const attempt: Request["attempt"] = ({ current }) =>
      Attempt.toTry(current!, this.#owner, { kind: "change", record: current!.record(copy, this.#owner) });
    return this.#ask(
      { name: "replace", purpose: "exchange", current: password, key: copy, attempt },
      options,
    );
  }

  /** Erases the record. The account keeps its count of wrong guesses, and may enroll again. */
  erase(password: string, options?: CallOptions): Promise<Erased | Wrong | Failure> {
    const attempt: Request["attempt"] = ({ current }) =>
      Attempt.toTry(current!, this.#owner, { kind: "erase" });
    return this.#ask({ name: "erase", purpose: "exchange", current: password, attempt }, options);
  }

  /** Replaces a forgotten password, for a phone that still holds the key. It costs no guess and returns none. */
  resetPassword(key: Uint8Array, newPassword: string, options?: CallOptions): Promise<Changed | Failure> {
    return this.#reset("reset", key, newPassword, options);
  }

  /**
   * A reset that also replaces a record made with another pepper, for which all else is `denied`. It is denied
   * unless the token shows the credentials' pepper to be the right one.
   */
  repair(key: Uint8Array, newPassword: string, options?: CallOptions): Promise<Changed | Failure> {
    return this.#reset("repair", key, newPassword, options);
  }

  /** Erases the key and locks the name for good, without a password. Success is `locked`. */
  delete(options?: CallOptions): Promise<Failure> {
    return this.#ask(
      { name: "delete", purpose: "write", attempt: () => new Attempt({ kind: "delete" }) },
      options,
    );
  }

  /** Says how many guesses are left. */
  status(options?: CallOptions): Promise<Active | Failure> {
    const here = () => this.#timed(options)((call) => this.#session.status(call));
    return this.#alone(() => this.#moving?.route("status", here, options?.signal).catch(toFailure) ?? here());
  }

  /** For `Backup`: the account's version in the fleet that last answered for it. */
  async [PRESENT](options?: CallOptions): Promise<Present | Failure> {
    const [session, call] = [this.#session, new Call(this.#platform, this.#settings, options?.signal)];
    const present = await during(call, () => session.present(call)).catch(toFailure);
    return "result" in present ? present : { fleet: bytesToHex(session.owner.fleet), ...present };
  }

  /** For `Backup`: whether the record that it has just looked at may hold this key. */
  [MAY_HOLD]({ marks }: Present, key: Uint8Array): boolean {
    return !marks || marks.key === markOfKey(key, this.#session.owner);
  }

  /** For `Backup`: whether its last key came from a record at that fleet and version. */
  [GOT_ITS_KEY_AT]({ fleet, version }: Present): boolean {
    return bytesToHex(this.#session.owner.fleet) === fleet && this.#session.versionOfTheKey === version;
  }

  /** For `Backup`: the name of the copy that its move has parked. */
  get [PARKED](): Uint8Array | undefined {
    return this.#moving?.parked;
  }

  /** For `Backup`: takes the next steps of the move that parked that copy of this key. It needs no password. */
  async [GO_ON_MOVING](
    key: Uint8Array,
    version: number,
    copy: Uint8Array,
    options?: CallOptions,
  ): Promise<void> {
    if (this.#moving?.shouldMove)
      await this.#moving.goOn(key, version, copy, options?.signal).catch(toFailure);
  }

  /** For `Backup`: no reset or try leaves for a later record than this one, or another fleet's. It is `overtaken`. */
  [KEEP_TO]({ fleet, version }: Present): void {
    for (const session of [this.#own, this.#moving?.old])
      if (session) session.actsUpTo = bytesToHex(session.fleet.id) === fleet ? version : 0;
  }

  /** For `Backup`: every try goes with this anchor, so a typo that is typed again at one record is no second guess. */
  [ANCHOR_AT](anchor: Uint8Array): void {
    for (const session of [this.#own, this.#moving?.old]) if (session) session.anchor.lasting = anchor;
  }

  /** For `Backup`: how the record that was last tried spells its password. */
  get [SPELLING](): Spelling {
    return this.#session.termsFor("current").spelling;
  }

  /** Whether the last call found the record in the fleet file's predecessor. If so, call `moveToSuccessor`. */
  get shouldMove(): boolean {
    return this.#moving?.shouldMove ?? false;
  }

  /**
   * Moves the record from the predecessor to the file's own fleet, with its count. A wrong password costs one guess.
   * Success is `active`. With nothing to move this is a status, and the password is not tried. If it is cut off, the
   * key is safe: any later call, on any phone, finds it in the old fleet or finishes the move. On TPMs it first ends with
   * `not_yet`, and must be made again after 25 minutes. For as long after that, every call ends with `moving`.
   */
  async moveToSuccessor(password: string, options?: CallOptions): Promise<Active | Wrong | Failure> {
    const moving = this.#moving;
    if (!moving) return this.status(options);
    const request: Request = { ...this.#recovery(password), name: "recover" };
    const flaw = this.#flawIn(request);
    if (flaw) return invalid(flaw);
    const timed = this.#timed(options);
    const recover = () => this.#doubts.here(moving, request, (call) => this.#carryOut(request, call), timed);
    const status = () => timed((call) => this.#session.status(call));
    return this.#act("move", request, options, () => moving.move(password, recover, status, options?.signal));
  }

  /** Stands for every write in doubt. An app with `onReceipt` stores this instead once it has acted on a result. */
  get receipt(): string | undefined {
    return this.#doubts.receipt;
  }

  /** The same, once the disk has been read. After a browser's crash, `receipt` may lack a write until this or a call. */
  async loadReceipt(options?: CallOptions): Promise<string | undefined> {
    await this.#doubts.loadFromDisk(this.#timed(options));
    return this.receipt;
  }

  /**
   * After `own_change`, the `Date.now()` of the call whose new password is in force. None if the password is as it was.
   * After `maybe_changed`, that of the latest call whose new password is known to have taken effect, if any. Older
   * passwords are gone, but another write may have replaced that one too.
   */
  get passwordSetAt(): number | undefined {
    return this.#doubts.passwordSetAt;
  }

  /**
   * Says that the app has acted on the last result, so that `keepReceiptsIn` may drop what that settled. The next call
   * says so too. If neither comes, a new account refuses one try for that change, at no guess.
   */
  acknowledge(): void {
    if (!this.#isBusy) this.#doubts.acknowledge();
  }

  /** Learns what became of the write that a receipt was given for, with no password and at no guess. */
  async resume(receipt: string, options?: CallOptions): Promise<Changed | Erased | Wrong | Failure> {
    const doubts = this.#doubts;
    if (!doubts.sessionOf(receipt))
      return invalid("the receipt is damaged, or is for another account or fleet");
    return this.#act("resume", undefined, options, () => {
      doubts.takeUp(receipt);
      return this.#route(undefined, (call) => this.#session.resume(call), options);
    });
  }

  #reset(
    name: "reset" | "repair",
    key: Uint8Array,
    newPassword: string,
    options?: CallOptions,
  ): Promise<Changed | Failure> {
    const copy = Uint8Array.from(key);
    const attempt: Request["attempt"] = ({ next }) => {
      const [secret, record] = [resetSecret(copy, this.#owner), next!.record(copy, this.#owner)];
      return new Attempt({ kind: "reset", id: randomBytes(16), secret, record });
    };
    return this.#ask({ name, purpose: "exchange", next: newPassword, key: copy, attempt }, options);
  }

  #recovery(password: string): Omit<Request, "name"> {
    const attempt: Request["attempt"] = ({ current }) =>
      Attempt.toTry(current!, this.#owner, { kind: "recover" });
    return { purpose: "exchange", current: password, attempt };
  }

  async #ask<T extends Outcome>(request: Request, options?: CallOptions): Promise<T | Failure> {
    const flaw = this.#flawIn(request);
    const sound = flaw ? undefined : request;
    // It must end at once, though an earlier save may hang.
    if (this.#isBusy && request.name !== "recover") this.#doubts.turnDown().catch(() => {});
    return this.#act<T>(request.name, sound, options, async () => {
      if ((flaw || this.#moving) && request.name !== "recover")
        await this.#doubts.announce(sound, this.#timed(options));
      return flaw ? invalid(flaw) : this.#route(request, (call) => this.#carryOut(request, call), options);
    });
  }

  async #carryOut(request: Request, call: Call): Promise<Outcome> {
    // The app may not have prepared, or the worker may have failed to load then.
    if ((request.current ?? request.next) !== undefined) this.#platform.prepare?.(call.signal);
    this.#typing.hold();
    try {
      const passwords = new Passwords(this.#session, request, call, this.#typing);
      const outcome = await new Run(this.#session, request, call, passwords).toItsEnd();
      if (ENDS_THE_SCREEN.includes(outcome.result)) this.#closeScreen();
      return outcome;
    } finally {
      this.#typing.resume();
    }
  }

  #openScreen(signal?: AbortSignal): void {
    if (signal?.aborted) return;
    const earlier = this.#screen;
    const screen = (this.#screen = new AbortController());
    onAbort(signal, () => this.#closeScreen(), screen.signal);
    this.#platform.prepare?.(screen.signal, this.#cost);
    earlier?.abort();
    this.#typing.update();
  }

  #closeScreen(): void {
    this.#typing.forget();
    this.#screen?.abort();
  }

  #flawIn({ current, next, key }: Request): string | undefined {
    if (current === "") return EMPTY;
    // UTF-8 has no form for half a surrogate pair, and an encoder would silently replace it.
    if ([current, next].some((typed) => typed?.isWellFormed() === false)) {
      return "the password is not valid Unicode; type it again";
    }
    if (![current ?? "", next ?? ""].every(canNormalise)) {
      return "this device's Unicode tables are too old for that password, so no guess was spent on it; update it";
    }
    if (key && key.length !== 32) return "the backup key must be 32 bytes";
    return next === undefined ? undefined : weaknessOf(next, this.#settings.leastStrength)?.reason;
  }

  #act<T extends Outcome>(
    name: string,
    request: Request | undefined,
    options: CallOptions | undefined,
    work: () => Promise<Outcome>,
  ): Promise<T | Failure> {
    const status = () => this.#timed(options)((call) => this.#session.status(call));
    const counted = (outcome: Outcome) =>
      this.#moving?.withThePresentCount(outcome, status, options?.signal) ?? outcome;
    return this.#alone<T>(() =>
      this.#doubts.during(name, request, this.#timed(options), () => work().then(counted)),
    );
  }

  /** A `resume` has no request. */
  #route(
    request: Request | undefined,
    run: (call: Call) => Promise<Outcome>,
    options?: CallOptions,
  ): Promise<Outcome> {
    const [moving, timed] = [this.#moving, this.#timed(options)];
    if (!moving) return this.#doubts.weighForeign(this.#own, request, timed).then(() => timed(run));
    const here = () => this.#doubts.here(moving, request, run, timed);
    // After an erasure the old fleet cannot tell whether the new one has a record.
    if (moving.old.mayHaveErased(request)) moving.lookAgain();
    return moving.route(request?.name ?? "resume", here, options?.signal);
  }

  #timed(options?: CallOptions): Timed {
    return (run) => during(new Call(this.#platform, this.#settings, options?.signal), run);
  }

  /** One call at a time, so that a double click is not two guesses. */
  async #alone<T extends Outcome>(run: () => Promise<Outcome>): Promise<T | Failure> {
    if (this.#isBusy) return invalid("another call for this account is under way; wait for it");
    // A person who is quicker than the preparation loses nothing: the call opens while it stretches.
    this.#preparing?.end("cancelled");
    this.#isBusy = true;
    try {
      return (await run()) as T | Failure;
    } finally {
      this.#isBusy = false;
    }
  }
}

/** Those for a predecessor follow a comma. */
function checkedEach(word: string, fleet: Fleet, account: string): [Credentials, Credentials?] {
  const [own = "", old, ...more] = word.split(",");
  if (more.length > 0) throw new BadAccount(denied("stray"));
  if (fleet.predecessor && old === undefined) {
    const reason =
      "the fleet file names a predecessor, so the credentials must be two, with a comma between; check the account service";
    throw new BadAccount({ result: "denied", reason });
  }
  return [checked(own, fleet, account), fleet.predecessor && checked(old!, fleet.predecessor, account)];
}

function checked(word: string, fleet: Fleet, account: string): Credentials {
  const credentials = parseCredentials(word, { fleet: fleet.id, account });
  if (typeof credentials === "string") throw new BadAccount(denied(credentials));
  // The app's own file decides. An account service that left the pepper out must not get a record without one.
  if (Boolean(credentials.pepper) !== (fleet.pepper !== null)) {
    const reason =
      "credentials must hold a pepper if the fleet has one, and only then; check the account service and the fleet file";
    throw new BadAccount({ result: "denied", reason });
  }
  return credentials;
}

const invalid = (reason: string): Failure => ({ result: "invalid", reason });
