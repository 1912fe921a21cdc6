// What stays the same in every `Finish` of one try or write, so that the fleet acts on it once.

import { equalBytes } from "@noble/curves/utils.js";
import { Stop } from "./outcome.js";
import { sealFinish, type SealedCall } from "./protocol/envelope.js";
import { Exchange, type Proved } from "./protocol/exchange.js";
import type { Owner } from "./protocol/fleet.js";
import type { Aim, Write } from "./protocol/messages.js";
import type { Secrets } from "./protocol/password.js";
import { spellingShown, type Pepper } from "./protocol/pepper.js";
import type { Entry } from "./protocol/receipt.js";
import type { Opened } from "./tickets.js";

export type Try = {
  kind: "try";
  password: Secrets;
  exchange: Exchange;
  aim: Aim;
  /** The key in `aim` was read from this version of the record, and must not overwrite a later one. */
  onlyFrom?: number;
};

/** One `Finish`, with what is needed to read its answer. */
export type Sealed = { call: SealedCall; version?: number; proved?: Proved };

export class Attempt {
  /** The latest `Finish` to have left. It can be sent again, to learn what became of it. */
  last?: Sealed;
  /** How many have left. A gateway may deliver any of them at any time, whatever it has said. */
  inDoubt = 0;
  /** Another write has left the phone since this one did, and may have replaced its record. */
  isFollowed = false;
  /** The app has made another call since it left, and so may know that its record is gone. */
  isDated = false;
  /** When the last call that sent it began. */
  calledAt = 0;
  /** The lowest version that it may have replaced, or been counted on. */
  #lowestVersion?: number;

  constructor(
    readonly deed: Try | Write,
    private readonly isRepair = false,
  ) {}

  /** Each has a fresh `x`. */
  static toTry(password: Secrets, owner: Owner, aim: Aim, onlyFrom?: number): Attempt {
    return new Attempt({ kind: "try", password, exchange: new Exchange(password, owner), aim, onlyFrom });
  }

  get writes(): boolean {
    return this.deed.kind !== "try" || this.deed.aim.kind !== "recover";
  }

  /** What a receipt keeps of a reset or a try that writes, once it has left. */
  get entry(): Entry | undefined {
    const [{ deed, calledAt }, version] = [this, this.last?.version ?? 0];
    if (deed.kind === "reset")
      return {
        kind: "reset",
        version,
        earliest: this.#lowestVersion!,
        isResent: false,
        share: deed.id,
        isLatest: true,
        calledAt,
      };
    if (deed.kind !== "try" || !this.writes) return undefined;
    const kind = deed.aim.kind === "erase" ? "erase" : deed.onlyFrom === undefined ? "key" : "password";
    const isResent = this.mayHaveMetAnother(version);
    return {
      kind,
      version,
      earliest: version,
      isResent,
      share: deed.exchange.share,
      isLatest: true,
      calledAt,
    };
  }

  has({ share }: Entry): boolean {
    return equalBytes(this.entry?.share ?? new Uint8Array(), share);
  }

  leaves(sealed: Sealed): void {
    if (this.last !== sealed) [this.last, this.inDoubt] = [sealed, this.inDoubt + 1];
    this.#lowestVersion ??= sealed.version;
  }

  /** Another write leaves. Of two that name one version, only one can take effect. */
  follow({ version = Infinity }: Sealed): void {
    this.isFollowed ||= this.deed.kind !== "try" || version > this.#lowestVersion!;
  }

  /** The record is at `version` and this has had no effect, so whatever it does comes after all writes so far. */
  foundUnseenAt(version: number): void {
    [this.isFollowed, this.isDated, this.#lowestVersion] = [false, false, version];
  }

  /** It has taken effect, and the account is now at `version`. Whether another write may have come after it. */
  mayBeReplacedAt(version: number): boolean {
    return version > (this.deed.kind === "enroll" ? this.deed.version : this.#lowestVersion!) + 1;
  }

  /** It was counted as wrong, and the account is now at `version`. Whether that may be another record. */
  mayHaveMetAnother(version: number): boolean {
    return version > this.#lowestVersion!;
  }

  get purpose(): "exchange" | "write" {
    return this.deed.kind === "enroll" || this.deed.kind === "delete" ? "write" : "exchange";
  }

  /**
   * With another pepper than the record's, a right password would be counted wrong, and a reset would leave a record
   * that the right pepper cannot open. Only a repair is meant to replace such a record.
   */
  mayTouch(opened: Opened, pepper?: Pepper): boolean {
    const { deed } = this;
    if (opened.kind !== "exchange" || deed.kind === "delete" || this.isRepair) return true;
    return spellingShown(opened.ticket, pepper) !== undefined;
  }

  /** On other terms a right password is wrong, and a second `x` would be a second guess. */
  isOutdatedBy(opened: Opened): boolean {
    const { deed } = this;
    if (deed.kind !== "try" || opened.kind !== "exchange") return false;
    return !deed.password.fits(opened) || opened.version !== (deed.onlyFrom ?? opened.version);
  }

  /** `earlier` has the shares of this phone's own wrong tries. */
  seal(opened: Opened, account: string, earlier: Uint8Array[]): Sealed {
    const { deed } = this;
    if (deed.kind !== "try") {
      return {
        call: sealFinish(opened.ticket, deed),
        version: "version" in opened ? opened.version : undefined,
      };
    }
    if (opened.kind !== "exchange") throw new TypeError("a try needs a ticket with an exchange");
    const { ticket, version } = opened;
    if (this.isOutdatedBy(opened)) throw new Stop("overtaken");
    const proved = fromTrueFleet(() => deed.exchange.prove(opened.share));
    const [share, proof] = [deed.exchange.share, proved.proof];
    const aim: Aim = !this.writes && this.last ? { kind: "recover_again" } : deed.aim;
    return {
      call: sealFinish(ticket, { kind: "try", account, share, proof, aim, earlier }),
      version,
      proved,
    };
  }
}

/** Runs a check that no true box could fail. */
export function fromTrueFleet<T>(check: () => T): T {
  try {
    return check();
  } catch {
    throw new Stop("false_fleet");
  }
}
