// The first call, `Open`. It needs no password and changes nothing, so it can be made while the person types.

import { randomBytes } from "@noble/hashes/utils.js";
import type { Call } from "./call.js";
import type { Courier } from "./courier.js";
import { Stop, denied, objected } from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import type { Credentials } from "./protocol/credentials.js";
import { sealOpen } from "./protocol/envelope.js";
import type { Fleet } from "./protocol/fleet.js";
import type { Answer, Purpose } from "./protocol/messages.js";
import { spellingShown } from "./protocol/pepper.js";

/** A box honours a ticket for ten minutes. */
const TICKET_LIFE_MS = 9 * 60_000;
const RESET_ID_BYTES = 16;
const AFTER_LAG_MS = { first: 100, longest: 800 };

const ANSWERS_TO: Record<Purpose, Answer["kind"][]> = {
  exchange: ["exchange"],
  write: ["ticket"],
  status: ["active"],
  current_exchange: ["exchange"],
  reset: ["exchange"],
  recall: ["changed", "wrong", "unseen"],
  recall_reset: ["changed", "unseen"],
  whereabouts: ["whereabouts"],
  move: ["ticket"],
  origin: ["whereabouts", "active"],
  marks: ["marked", "unseen"],
};

export type Opened = Extract<Answer, { kind: "exchange" | "ticket" }>;

/** What became of a try or a reset, and the account's version after that was heard. It is 0 if it was not asked for. */
export type Finding = {
  fate: { kind: "changed" } | { kind: "wrong"; guessesLeft: number } | { kind: "unseen"; version: number };
  present: number;
};

export class Tickets {
  #held?: { opened: Opened; since: number; confirmedIn?: Call };
  /** A share for an older record than this comes from a box that lags. */
  #highestVersion = 0;

  constructor(
    private readonly platform: Platform,
    private readonly fleet: Fleet,
    private readonly account: string,
    private readonly courier: Courier,
  ) {}

  /** The ticket that is held, which serves again after a typo, or else a new one. */
  async obtain(
    purpose: "exchange" | "write",
    credentials: Credentials,
    call: Call,
    isNoGuess: boolean,
  ): Promise<Opened> {
    const open = async (purpose: Purpose) => {
      const since = this.platform.now();
      return { opened: (await this.open(purpose, credentials, call)) as Opened, since };
    };
    const isReset = isNoGuess && purpose === "exchange";
    let held = this.#held;
    if (
      !held ||
      !ANSWERS_TO[purpose].includes(held.opened.kind) ||
      this.platform.now() - held.since >= TICKET_LIFE_MS
    )
      held = this.#held = await open(isReset ? "reset" : purpose).catch((stop: unknown) => {
        // A reset needs no allowance, and a current exchange is opened whatever is left of it.
        const isSpent = stop instanceof Stop && stop.why === "allowance_spent";
        if (isSpent && isReset) return open("current_exchange");
        throw stop;
      });
    // The ticket may be from before a repair, or from a box that has missed one.
    if (hasOtherPepper(held.opened, credentials) && held.confirmedIn !== call)
      held = this.#held = { ...(await open("current_exchange")), confirmedIn: call };
    return held.opened;
  }

  /** A `Finish` that another write has overtaken gets its next ticket unasked. */
  hold(opened: Opened): void {
    if (this.#isCurrent(opened)) this.#held = { opened, since: this.platform.now() };
  }

  get isHeld(): boolean {
    return !!this.#held;
  }

  get highestVersion(): number {
    return this.#highestVersion;
  }

  /**
   * Asks what became of the try that has this share, or of the reset with this id. It is never a guess. A fate alone may
   * speak of a record that is gone, so it is dated, unless the account is locked and has no version.
   */
  async inquire(name: Uint8Array, credentials: Credentials, call: Call, isDated = true): Promise<Finding> {
    const purpose = name.length === RESET_ID_BYTES ? "recall_reset" : "recall";
    const fate = (await this.open(purpose, credentials, call, name)) as Finding["fate"];
    if (fate.kind !== "unseen") {
      const hasVersion = fate.kind === "changed" || fate.guessesLeft > 0;
      return { fate, present: isDated && hasVersion ? await this.present(credentials, call) : 0 };
    }
    this.#highestVersion = Math.max(this.#highestVersion, fate.version);
    const opened = this.#held?.opened;
    if (opened?.kind === "exchange" && opened.version < this.#highestVersion) this.drop();
    return { fate, present: fate.version };
  }

  /** A recall of an unused id hears the account's version. */
  async present(credentials: Credentials, call: Call): Promise<number> {
    const { fate, present } = await this.inquire(randomBytes(RESET_ID_BYTES), credentials, call, false);
    if (fate.kind !== "unseen") throw new Stop("false_fleet");
    return present;
  }

  drop(): void {
    this.#held = undefined;
  }

  /** Gives the answer that belongs to the purpose, or throws a `Stop`. */
  async open(purpose: Purpose, credentials: Credentials, call: Call, share?: Uint8Array): Promise<Answer> {
    for (let lags = 0; ; lags++) {
      const open = { account: this.account, token: credentials.token, purpose, share };
      const highest = this.#highestVersion;
      const sealed = await call.race(
        this.platform.sealOpen?.(this.fleet, open) ?? sealOpen(this.fleet, open),
      );
      const answer = await this.courier.deliver(sealed, credentials, call);
      if (answer.kind === "locked" || answer.kind === "no_account") throw new Stop({ result: answer.kind });
      if (answer.kind === "allowance_spent") throw new Stop(answer.kind);
      if (answer.kind === "denied") throw new Stop(denied(answer.denial));
      if (answer.kind === "invalid") throw new Stop(objected(answer.objection));
      if (
        answer.kind === "exchange" &&
        ANSWERS_TO[purpose].includes("exchange") &&
        answer.version < highest
      ) {
        // A box may lag, but not with a current exchange. That is older only after a rollback.
        if (purpose === "current_exchange" && highest === this.#highestVersion)
          this.#highestVersion = answer.version;
        purpose = "current_exchange";
      }
      if (ANSWERS_TO[purpose].includes(answer.kind) && this.#isCurrent(answer)) return answer;
      call.met("no_answer");
      await this.waitOutLag(lags, call);
    }
  }

  /** Gives a box that lags time to catch up, and turns to another site meanwhile. */
  waitOutLag(earlierLags: number, call: Call): Promise<void> {
    this.courier.moveOn();
    return call.sleep(Math.min(AFTER_LAG_MS.first * 2 ** earlierLags, AFTER_LAG_MS.longest));
  }

  #isCurrent(answer: Answer): boolean {
    if (answer.kind !== "exchange") return true;
    this.#highestVersion = Math.max(this.#highestVersion, answer.version);
    return answer.version === this.#highestVersion;
  }
}

const hasOtherPepper = (opened: Opened, { pepper }: Credentials): boolean =>
  opened.kind === "exchange" && !spellingShown(opened.ticket, pepper);
