// What stays the same in every `Finish` of one try or write, so that the fleet acts on it once.

import type { Bookmark } from "./bookmark.js";
import { Stop } from "./outcome.js";
import { sealFinish, type SealedCall } from "./protocol/envelope.js";
import { Exchange, type Proved } from "./protocol/exchange.js";
import type { Owner } from "./protocol/fleet.js";
import type { Aim, Ticket, Write } from "./protocol/messages.js";
import type { Secrets } from "./protocol/password.js";
import type { Spelling } from "./protocol/spelling.js";
import type { Opened } from "./tickets.js";

export type Try = {
  kind: "try";
  password: Secrets;
  exchange: Exchange;
  aim: Aim;
  /** The key in `aim` was read from this version of the record, and must not overwrite a later one. */
  onlyFrom?: number;
  /** This ticket's record holds that key. A rollback hands out versions again, so another's may not. */
  keyIsIn?: Ticket;
};

/** An attempt's state once a `Finish` has left. A gateway may deliver any copy at any time, whatever it has said. */
export type Sent = {
  /** The latest. It can be sent again, to learn what became of it. */
  finish: SealedCall;
  anchor?: Uint8Array;
  /** The `Finish` without that anchor, for a box that knows none. It has the same ticket and proof, and so is only a copy. */
  unanchored?: SealedCall;
  ticket?: Ticket;
  proved?: Proved;
  copies: number;
  /** The lowest version that it may have replaced, or been counted on. */
  first: number;
  /** The highest that it was sent against. */
  last: number;
};

export class Attempt {
  sent?: Sent;

  constructor(readonly deed: Try | Write) {}

  /** Each has a fresh `x`. */
  static toTry(password: Secrets, owner: Owner, aim: Aim, onlyFrom?: number): Attempt {
    return new Attempt({ kind: "try", password, exchange: new Exchange(password, owner), aim, onlyFrom });
  }

  get kind(): Bookmark["kind"] | "recover" | "enroll" | "delete" {
    const { deed } = this;
    if (deed.kind !== "try") return deed.kind;
    if (deed.aim.kind === "change") return deed.onlyFrom === undefined ? "key" : "password";
    return deed.aim.kind === "erase" ? "erase" : "recover";
  }

  /** That of the record which a try was made for. A new password is always folded. */
  get spelling(): Spelling {
    return this.deed.kind === "try" ? this.deed.password.spelling : "folded";
  }

  /** What a try or a reset is recalled by. */
  get name(): Uint8Array | undefined {
    const { deed } = this;
    return deed.kind === "try" ? deed.exchange.share : deed.kind === "reset" ? deed.id : undefined;
  }

  /** On other terms a right password is wrong, and a second `x` would be a second guess. */
  isOutdatedBy(opened: Opened): boolean {
    const { deed } = this;
    if (deed.kind !== "try" || opened.kind !== "exchange") return false;
    return !deed.password.fits(opened) || opened.version !== (deed.onlyFrom ?? opened.version);
  }

  /** Gives what `sent` becomes if this `Finish` leaves. `earlier` has the shares of this phone's own wrong tries. */
  seal(
    opened: Opened,
    account: string,
    earlier: Uint8Array[],
    anchorOf?: () => Uint8Array | undefined,
  ): Sent {
    const { deed, sent } = this;
    const last = "version" in opened ? opened.version : "version" in deed ? deed.version : 0;
    const counts = { copies: (sent?.copies ?? 0) + 1, first: Math.min(sent?.first ?? last, last), last };
    if (deed.kind !== "try") return { ...counts, finish: sealFinish(opened.ticket, deed) };
    if (opened.kind !== "exchange") throw new TypeError("a try needs a ticket with an exchange");
    if (this.isOutdatedBy(opened)) throw new Stop("overtaken");
    const proved = fromTrueFleet(() => deed.exchange.prove(opened.share));
    let aim: Aim = this.kind === "recover" && sent ? { kind: "recover_again" } : deed.aim;
    // It first reads the key again. It does so with its own `x`, and so is no further guess.
    if (this.kind === "password" && opened.ticket !== deed.keyIsIn) aim = { kind: "recover" };
    const [share, proof] = [deed.exchange.share, proved.proof];
    const tried = { account, share, proof, aim, earlier };
    const [finish, anchor] = [sealFinish(opened.ticket, { kind: "try", ...tried }), anchorOf?.()];
    if (!anchor) return { ...counts, finish, ticket: opened.ticket, proved };
    const offset = deed.exchange.offsetFrom(anchor);
    const anchored = sealFinish(opened.ticket, { kind: "anchored_try", ...tried, offset });
    return { ...counts, finish: anchored, anchor, unanchored: finish, ticket: opened.ticket, proved };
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
