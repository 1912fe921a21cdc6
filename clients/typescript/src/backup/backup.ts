// One person's backup key on one device. docs/backup.md is the guide.
//
// The app may be killed at any step. Four rules make that safe:
//
// 1. A key is stored before it is sent, and is never removed.
// 2. A password is set by an enrollment or a reset, which cost no guess. Only `restore` and `turnOff` try one.
// 3. A write is noted before it leaves. Until a later one succeeds, no password that it may have replaced is tried.
// 4. A key is said to be in force, or a password right, only while the account has the version that showed it.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { PRESENT, SPELLING, type Account, type Present } from "../account.js";
import { Call, during } from "../call.js";
import { codeOf } from "../codes.js";
import { withDefaults, type CallOptions } from "../options.js";
import { hiding, type Outcome } from "../outcome.js";
import type { Spelling } from "../protocol/spelling.js";
import { weaknessOf } from "../strength.js";
import { Checker, type Check } from "./check.js";
import { Door, unlessBad, type Sight, type Visit } from "./door.js";
import type { Need } from "./options.js";
import { Halt, keyOf, on, restored } from "./results.js";
import type { Done, On, Restored, Setback } from "./results.js";
import { codeFor, keyInCode, unwrap, wrap } from "./spare-key.js";
import { keeping, type Confirmed, type Write } from "./state.js";

const DONE: Done = Object.freeze({ result: "done" });

/** Each call resolves to `done` or to a `Setback`. One that needs the vault takes `{ signal }`, to cancel it. */
export class Backup {
  readonly #door: Door;
  /** Kept after a try that failed, since it recognises a password that is typed again, which is then no second guess. */
  #tried?: { name: string; account: Account };
  #isBusy = false;

  constructor(...parts: ConstructorParameters<typeof Door>) {
    this.#door = new Door(...parts);
  }

  /** Gives the key to encrypt under. Call it before each upload, since another device may have replaced the key. */
  status(options?: CallOptions): Promise<On | Setback> {
    return this.#alone(() => this.#inForce(options).then((it) => on(it.key, it.guessesLeft)));
  }

  /** Every key that this device has held, the latest first, to open what was uploaded earlier. It sends nothing. */
  keys(): Promise<(Done & { keys: Uint8Array<ArrayBuffer>[] }) | Setback> {
    const { item } = this.#door;
    return item.load().then((it) => hiding("keys", { ...DONE, keys: it.keys.map(keyOf) }), setbackIn);
  }

  /** Puts a new key under this password. If the vault has a key that this device holds, that one gets the password. */
  turnOn(password: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(() => this.#setPassword(password, {}, true, options));
  }

  /** It needs the key and not the old password, so it costs no guess, and also replaces a forgotten one. */
  changePassword(newPassword: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(() => this.#setPassword(newPassword, {}, false, options));
  }

  /**
   * As `turnOn`. But if the account is locked, or this device lacks its key, the account service is asked to
   * **destroy the vault's key**, and a new one takes its place.
   */
  startOver(newPassword: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(() =>
      this.#setPassword(newPassword, {}, true, options).catch(async (error: unknown) => {
        if (!["locked", "no_key", "too_many_changes"].includes(setbackIn(error).code)) throw error;
        const { generation } = await this.#door.item.load();
        if (options?.signal?.aborted) throw error;
        return this.#setPassword(newPassword, { startOver: generation }, true, options);
      }),
    );
  }

  /** Gets the key from the vault. A wrong password costs a guess. */
  restore(password: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(async () => {
      const { account, visit, sight } = await this.#beginATry(options);
      let result = await this.#recover(account, password, sight, visit);
      // The key is safe in either fleet, and the next restore goes on with a move that fails.
      if (account.shouldMove && (await account.moveToSuccessor(password, visit)).result === "active") {
        const present = await account[PRESENT](visit);
        if (!("result" in present))
          result = await this.#recover(account, password, present, visit).catch(instead(result));
      }
      this.#tried = undefined;
      return result;
    });
  }

  /** Erases the vault's key. A wrong password costs a guess. */
  turnOff(password: string, options?: CallOptions): Promise<Done | Setback> {
    return this.#alone(async () => {
      const { account, visit, sight } = await this.#beginATry(options);
      if (sight.guessesLeft !== undefined) {
        await this.#door.item.update(() => ({ unfinished: "erasure" }));
        const outcome = await account.erase(password, visit);
        if (outcome.result !== "erased" && outcome.result !== "no_account")
          throw await this.#failedWrite(outcome, visit.state.unfinished);
        await this.#door.forgetTheRecord();
      }
      this.#tried = undefined;
      return DONE;
    });
  }

  /** Says whether this is the password in force. The password stays on the device, so a miss costs no guess. */
  checkPassword(password: string, options?: CallOptions): Promise<Done | Setback> {
    return this.#alone(async () => {
      const { check } = await this.#inForce(options);
      if (!check || !this.#door.options.passwordCheck) throw new Halt("no_check");
      if (await this.#checking((it) => it.approves(check, password), options)) return DONE;
      throw new Halt("not_the_password");
    });
  }

  /** The key in force, for the person to write down. */
  recoveryCode(options?: CallOptions): Promise<(Done & { recoveryCode: string }) | Setback> {
    return this.#alone(async () => {
      const { key } = await this.#inForce(options);
      return hiding("recoveryCode", { ...DONE, recoveryCode: codeFor(keyOf(key)) });
    });
  }

  /** It sends nothing, so it works after a lockout too. Go on with `changePassword`. */
  restoreWithCode(typed: string): Promise<Restored | Setback> {
    return this.#alone(() => this.#keep(keyInCode(typed), "mistyped_code"));
  }

  /** The key in force under the output of a passkey's PRF, as text that any server may keep. */
  wrapForPasskey(
    secret: BufferSource,
    options?: CallOptions,
  ): Promise<(Done & { wrapped: string }) | Setback> {
    return this.#alone(async () => {
      const bytes = secretIn(secret);
      return { ...DONE, wrapped: wrap(keyOf((await this.#inForce(options)).key), bytes) };
    });
  }

  /** As `restoreWithCode`. */
  restoreWithPasskey(wrapped: string, secret: BufferSource): Promise<Restored | Setback> {
    return this.#alone(() => this.#keep(unwrap(wrapped, secretIn(secret)), "other_passkey"));
  }

  async #keep(
    bytes: Uint8Array | undefined,
    otherwise: "mistyped_code" | "other_passkey",
  ): Promise<Restored> {
    if (!bytes) throw new Halt(otherwise);
    const key = bytesToHex(bytes);
    await this.#door.item.update((it) => keeping(it, key));
    return restored(key);
  }

  async #inForce(options?: CallOptions): Promise<Confirmed & { guessesLeft: number }> {
    const visit = await this.#door.visit({}, options);
    const { guessesLeft, fleet, version } = await this.#door.look(this.#door.account(visit), visit);
    const { unfinished, confirmed } = visit.state;
    if (guessesLeft === undefined) throw new Halt("no_backup");
    if (unfinished === "password") throw new Halt("unfinished_password");
    if (!confirmed) throw new Halt("no_key");
    if (unfinished) throw new Halt("unfinished_turn_off");
    if (confirmed.fleet !== fleet || confirmed.version !== version) throw new Halt("changed_elsewhere");
    return { ...confirmed, guessesLeft };
  }

  async #beginATry(options?: CallOptions): Promise<{ account: Account; visit: Visit; sight: Sight }> {
    const visit = await this.#door.visit({}, options);
    if (visit.state.unfinished === "password") throw new Halt("unfinished_password");
    if (this.#tried?.name !== visit.name)
      this.#tried = { name: visit.name, account: this.#door.account(visit) };
    const { account } = this.#tried;
    unlessBad(() => account.renew(visit.credentials));
    return { account, visit, sight: await this.#door.look(account, visit) };
  }

  /** If the account is later found at the version that it had before, that is the record which gave the key. */
  async #recover(account: Account, password: string, { fleet, version }: Present, visit: Visit): Promise<On> {
    const outcome = await account.recover(password, visit);
    if (outcome.result !== "key") throw new Halt(outcome);
    const [key, check] = [bytesToHex(outcome.key), await this.#checkOf(password, account[SPELLING], visit)];
    await this.#door.item.update((it) => ({
      ...keeping(it, key),
      confirmed: { key, fleet, version, check },
    }));
    return on(key, outcome.guessesLeft);
  }

  async #setPassword(password: string, need: Need, mayEnroll: boolean, options?: CallOptions): Promise<On> {
    const door = this.#door;
    const weakness = weaknessOf(password, door.options.leastStrength);
    if (weakness) throw new Halt({ result: "invalid", reason: weakness.reason });
    const visit = await door.visit(need, options);
    const account = door.account(visit);
    const before = await door.look(account, visit);
    if (before.guessesLeft !== undefined || !mayEnroll) return this.#reset(password, visit, before);
    const key = bytesToHex(randomBytes(32));
    await this.#beginAPassword(key);
    const outcome = await account.enroll(password, keyOf(key), visit);
    // Another device was first, or an enrollment that this one made before it was killed.
    if (outcome.result === "exists")
      return this.#reset(password, visit, await door.look(door.account(visit), visit));
    if (outcome.result !== "enrolled") throw await this.#failedWrite(outcome, visit.state.unfinished);
    // It went to the file's own fleet, even if the predecessor had answered for the name.
    const fleet = bytesToHex(door.edition().fleet.id);
    const version = fleet === before.fleet ? before.version + 1 : 1;
    await this.#finishAPassword({
      key,
      fleet,
      version,
      check: await this.#checkOf(password, "folded", visit),
    });
    return on(key, outcome.guessesLeft);
  }

  /** A reset with another key costs nothing, so it tries each that this device has held. */
  async #reset(password: string, visit: Visit, { guessesLeft, ...before }: Sight): Promise<On> {
    if (guessesLeft === undefined) throw new Halt("no_backup");
    const { keys, unfinished: earlier } = visit.state;
    for (const key of keys) {
      let receipt = "";
      const account = this.#door.account(visit, (it) => void (receipt = it));
      if (key === keys[0]) await this.#beginAPassword(key);
      const outcome = await account.resetPassword(keyOf(key), password, visit);
      if (codeOf(outcome) === "other_key") continue;
      if (outcome.result !== "changed") throw await this.#failedWrite(outcome, earlier);
      // Of two resets that race, both hear `changed`. Only the one whose record is in force hears it again.
      const present = await account[PRESENT](visit);
      await this.#finishAPassword(
        !("result" in present) && (await account.resume(receipt, visit)).result === "changed"
          ? { key, ...present, check: await this.#checkOf(password, "folded", visit) }
          : { key, fleet: before.fleet, version: before.version + 1, check: null },
      );
      return on(key, guessesLeft);
    }
    // The record is another device's, so no password of this one's can still arrive.
    await this.#door.item.update(() => ({
      confirmed: null,
      unfinished: earlier === "erasure" ? earlier : null,
    }));
    throw new Halt("no_key");
  }

  async #beginAPassword(key: string): Promise<void> {
    this.#tried = undefined;
    await this.#door.item.update((it) => ({ ...keeping(it, key), unfinished: "password" }));
  }

  /**
   * A write makes a later version than was seen before it. So if the account is found at the very next, that record has
   * the write's key. It has also ended every earlier write, since each names the version that it replaces.
   */
  async #finishAPassword(confirmed: Confirmed): Promise<void> {
    await this.#door.item.update((it) => ({ ...keeping(it, confirmed.key), confirmed, unfinished: null }));
  }

  async #failedWrite(outcome: Outcome, earlier: Write | null): Promise<Halt> {
    // If this is not saved, the note stays, which only doubts more.
    if (outcome.result !== "unknown")
      await this.#door.item.update(() => ({ unfinished: earlier })).catch(setbackIn);
    // That account would never make the same erasure anew.
    else if (["maybe_changed", "own_change"].includes(outcome.obstacle)) this.#tried = undefined;
    return new Halt(outcome);
  }

  /** The key is stored even if no check can be made. */
  async #checkOf(password: string, spelling: Spelling, options: CallOptions): Promise<Check | null> {
    if (!this.#door.options.passwordCheck) return null;
    const cost = this.#door.edition().fleet.stretching;
    return this.#checking((it) => it.checkOf(password, spelling, cost), options).catch(instead(null));
  }

  #checking<T>(work: (checker: Checker) => Promise<T>, options?: CallOptions): Promise<T> {
    const { platform } = this.#door.edition();
    const call = new Call(platform, withDefaults(this.#door.options), options?.signal);
    return during(call, () => work(new Checker(platform, call)));
  }

  /** One call at a time, so that a double click is not two guesses. */
  async #alone<T extends Done>(work: () => Promise<T>): Promise<T | Setback> {
    if (this.#isBusy) return new Halt("busy").setback;
    this.#isBusy = true;
    try {
      return await work();
    } catch (error) {
      return setbackIn(error);
    } finally {
      this.#isBusy = false;
    }
  }
}

function setbackIn(error: unknown): Setback {
  if (error instanceof Halt) return error.setback;
  throw error;
}

const instead =
  <T>(value: T) =>
  (error: unknown): T => (setbackIn(error), value);

/** An authenticator without a PRF gives nothing, and a key must never be wrapped under that. */
function secretIn(secret: BufferSource): Uint8Array {
  if (secret?.byteLength !== 32)
    throw new Halt({
      result: "invalid",
      reason: "a passkey's secret must be 32 bytes; check that it has a PRF",
    });
  return ArrayBuffer.isView(secret)
    ? new Uint8Array(secret.buffer, secret.byteOffset, 32)
    : new Uint8Array(secret);
}
