// One person's backup key on one device. docs/apps.md is the guide.
//
// The app may be killed at any step. Four rules make that safe:
//
// 1. A key is stored before it is sent, and is never removed.
// 2. A password is set by an enrollment or a reset, which cost no guess. Only `restore` and `turnOff` try one.
// 3. A write is noted before it leaves. Until a later one succeeds, no password that it may have replaced is tried.
// 4. A key is said to be in force, or a password right, only while the vault has the record that showed it.
// 5. A reset or a new start replaces only the record that this device has seen.

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { GO_ON_MOVING, MAY_HOLD } from "../account.js";
import type { CallOptions } from "../options.js";
import { hiding } from "../outcome.js";
import type { Field } from "../typing.js";
import { approves } from "./check.js";
import { Door } from "./door.js";
import { setPassword, startOver } from "./passwords.js";
import { Halt, keyOf, on, restored, setbackIn } from "./results.js";
import type { Done, On, Restored, Setback } from "./results.js";
import { codeFor, keyInCode, unwrap, wrap } from "./spare-key.js";
import { hasMovedTo, keeping, mayBe, type Confirmed } from "./state.js";
import { restore, turnOff } from "./tries.js";

const DONE: Done = Object.freeze({ result: "done" });

/** Each call resolves to `done` or to a `Setback`. One that needs the vault takes `{ signal }`, to cancel it. */
export class Backup {
  readonly #door: Door;
  #preparing?: Promise<unknown>;
  #isBusy = false;

  constructor(...parts: ConstructorParameters<typeof Door>) {
    this.#door = new Door(...parts);
  }

  /**
   * Does all that needs no password, so that a restore waits for one round trip. Call it when a password screen appears,
   * and do not wait for it. A failure is left for the next call. Abort the signal if the screen is closed without success.
   */
  async prepare(options?: CallOptions): Promise<void> {
    if (this.#isBusy || this.#preparing) return;
    const door = this.#door;
    const opening = door.inTurn(async () => door.openTheScreen(await door.visit({}, options)), options);
    this.#preparing = opening.catch(() => {}).finally(() => (this.#preparing = undefined));
    await opening.then(({ account }) => account.prepare(options), setbackIn);
  }

  /** Takes a field's whole text after each change, to stretch it before the tap. It sends nothing, and needs `prepare`. */
  typed(field: Field, text: string): void {
    this.#door.screen?.account.typed(field, text);
  }

  /** Gives the key to encrypt under. Call it before each upload, since another device may have replaced the key. */
  status(options?: CallOptions): Promise<On | Setback> {
    return this.#alone(options, () => this.#inForce(options).then((it) => on(it.key, it.guessesLeft)));
  }

  /** Every key that this device has held, the latest first, to open what was uploaded earlier. It sends nothing. */
  keys(): Promise<(Done & { keys: Uint8Array<ArrayBuffer>[] }) | Setback> {
    const { item } = this.#door;
    return item.load().then((it) => hiding("keys", { ...DONE, keys: it.keys.map(keyOf) }), setbackIn);
  }

  /** Puts a new key under this password. If the vault has a key that this device holds, that one gets the password. */
  turnOn(password: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(options, () => setPassword(this.#door, password, {}, true, options));
  }

  /** It needs the key and not the old password, so it costs no guess, and also replaces a forgotten one. */
  changePassword(newPassword: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(options, () => setPassword(this.#door, newPassword, {}, false, options));
  }

  /**
   * As `turnOn`. But if the account is locked, or this device lacks its key, the account service is asked to
   * **destroy the vault's key**, and a new one takes its place.
   *
   * If another device has set a password since this one looked, or since a `startOver` that did not finish, it destroys
   * nothing, and gives `newer_backup`. The next call then goes on.
   */
  startOver(newPassword: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(options, () => startOver(this.#door, newPassword, options));
  }

  /** Gets the key from the vault. A wrong password costs a guess. */
  restore(password: string, options?: CallOptions): Promise<On | Setback> {
    return this.#alone(options, () => restore(this.#door, password, options));
  }

  /** Erases the vault's key. A wrong password costs a guess. */
  turnOff(password: string, options?: CallOptions): Promise<Done | Setback> {
    return this.#alone(options, () => turnOff(this.#door, password, options).then(() => DONE));
  }

  /** Says whether this is the password in force. The password stays on the device, so a miss costs no guess. */
  checkPassword(password: string, options?: CallOptions): Promise<Done | Setback> {
    return this.#alone(options, async () => {
      const { check } = await this.#inForce(options);
      if (!check || !this.#door.options.passwordCheck) throw new Halt("no_check");
      if (await approves(this.#door, check, password, options)) return DONE;
      throw new Halt("not_the_password");
    });
  }

  /** The key in force, for the person to write down. */
  recoveryCode(options?: CallOptions): Promise<(Done & { recoveryCode: string }) | Setback> {
    return this.#alone(options, async () => {
      const { key } = await this.#inForce(options);
      return hiding("recoveryCode", { ...DONE, recoveryCode: codeFor(keyOf(key)) });
    });
  }

  /** It sends nothing, so it works after a lockout too. Go on with `changePassword`. */
  restoreWithCode(typed: string): Promise<Restored | Setback> {
    return this.#alone({}, () => this.#keep(keyInCode(typed), "mistyped_code"));
  }

  /** The key in force under the output of a passkey's PRF, as text that any server may keep. */
  wrapForPasskey(
    secret: BufferSource,
    options?: CallOptions,
  ): Promise<(Done & { wrapped: string }) | Setback> {
    return this.#alone(options, async () => {
      const bytes = secretIn(secret);
      return { ...DONE, wrapped: wrap(keyOf((await this.#inForce(options)).key), bytes) };
    });
  }

  /** As `restoreWithCode`. */
  restoreWithPasskey(wrapped: string, secret: BufferSource): Promise<Restored | Setback> {
    return this.#alone({}, () => this.#keep(unwrap(wrapped, secretIn(secret)), "other_passkey"));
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
    const { account } = this.#door.account(visit);
    const { guessesLeft, ...now } = await this.#door.look(account, visit);
    const { unfinished, confirmed } = visit.state;
    if (guessesLeft === undefined) throw new Halt(confirmed ? "backup_gone" : "no_backup");
    if (unfinished === "password") throw new Halt("unfinished_password");
    if (!confirmed) throw new Halt("no_key");
    if (unfinished) throw new Halt("unfinished_turn_off");
    const key = keyOf(confirmed.key);
    if (!account[MAY_HOLD](now, key) || !(mayBe(confirmed, now) || hasMovedTo(confirmed, now)))
      throw new Halt("changed_elsewhere");
    // The key is safe in either fleet, and the next call goes on with a move that fails.
    if (confirmed.copy)
      await account[GO_ON_MOVING](key, confirmed.version, hexToBytes(confirmed.copy), visit);
    // A rollback may have given that version to another password.
    return { ...confirmed, check: now.marks && !confirmed.record ? null : confirmed.check, guessesLeft };
  }

  /** One call at a time, so that a double click is not two guesses. */
  async #alone<T extends Done>(
    options: CallOptions | undefined,
    work: () => Promise<T>,
  ): Promise<T | Setback> {
    if (this.#isBusy) return new Halt("busy").setback;
    this.#isBusy = true;
    try {
      await this.#preparing;
      return await this.#door.inTurn(work, options);
    } catch (error) {
      return setbackIn(error);
    } finally {
      this.#isBusy = false;
    }
  }
}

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
