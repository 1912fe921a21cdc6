// What an app calls. Each call is one try with all its retries: calling again is another guess.

import { dial } from "./connection.js";
import * as errands from "./errands.js";
import { Exchange } from "./exchange.js";
import { isTokenFor, type Fleet, type Owner } from "./fleet.js";
import type { Active, Changed, Enrolled, Erased, Exists, Failure, Key, Wrong } from "./outcome.js";
import { Secrets, flawIn, flawInNew } from "./password.js";
import { retry, type Plan } from "./retry.js";
import { Route } from "./route.js";

export type SignIn = {
  /**
   * What the app itself knows and remembers, never something that came with the token. Whoever can change
   * the name under which an app enrolls gets ten more guesses at its password.
   */
  account: string;
  token: string;
};

export type Options = {
  /** The nearest site. The default is 0. */
  site?: number;
  /** How long a call keeps trying, from when the password is stretched. The default is 10,000. */
  deadlineMs?: number;
};

const OVERTAKEN: Failure = {
  result: "refused",
  reason: "another device changed the record first; start again",
};
const LONGEST_TIMER_MS = 2 ** 31 - 1;

export class Client {
  readonly #fleet: Fleet;
  readonly #site: number;
  readonly #deadlineMs: number;

  constructor(fleet: Fleet, { site = 0, deadlineMs = 10_000 }: Options = {}) {
    if (!fleet.sites[site]) throw new RangeError(`choose a site from 0 to ${fleet.sites.length - 1}`);
    this.#fleet = fleet;
    this.#site = site;
    this.#deadlineMs = Math.min(deadlineMs, LONGEST_TIMER_MS);
  }

  /** Stores a 32-byte key under a password. */
  enroll(who: SignIn, password: string, key: Uint8Array): Promise<Enrolled | Exists | Failure> {
    return this.#checked(who, flawInNew(password) ?? flawInKey(key), async (owner, token) => {
      const record = (await this.#stretch(password, owner)).record(key);
      return retry(this.#plan(), errands.enroll(token, record));
    });
  }

  /** Gets the key back. A wrong password costs one guess, here and in the calls that change or erase. */
  recover(who: SignIn, password: string): Promise<Key | Wrong | Failure> {
    return this.#checked<Key | Wrong>(who, flawIn(password), async (owner, token) => {
      const exchange = new Exchange(await this.#stretch(password, owner), owner);
      const outcome = await retry(this.#plan(), errands.recover(token, exchange));
      if (outcome.result !== "key") return outcome;
      return { result: "key", key: outcome.key, guessesLeft: outcome.guessesLeft };
    });
  }

  /** Says how many guesses are left. */
  status(who: SignIn): Promise<Active | Failure> {
    return this.#checked(who, undefined, (_, token) =>
      retry<Active>(this.#plan(), (attempt) => attempt.ask("status", undefined, token)),
    );
  }

  /** Puts the same key under a new password. */
  changePassword(who: SignIn, password: string, newPassword: string): Promise<Changed | Wrong | Failure> {
    return this.#checked<Changed | Wrong>(
      who,
      flawIn(password) ?? flawInNew(newPassword),
      async (owner, token) => {
        const current = await this.#stretch(password, owner);
        const next = await this.#stretch(newPassword, owner);
        const plan = this.#plan();
        const held = await retry(plan, errands.recover(token, new Exchange(current, owner)));
        if (held.result !== "key") return held;
        const errand = errands.change(
          token,
          new Exchange(current, owner),
          next.record(held.key),
          held.version,
        );
        held.key.fill(0);
        return reported(await retry({ ...this.#plan(), deadline: plan.deadline }, errand, held.version));
      },
    );
  }

  /** Puts a new 32-byte key under the same password. */
  replaceKey(who: SignIn, password: string, key: Uint8Array): Promise<Changed | Wrong | Failure> {
    return this.#checked(who, flawIn(password) ?? flawInKey(key), async (owner, token) => {
      const secrets = await this.#stretch(password, owner);
      const errand = errands.change(token, new Exchange(secrets, owner), secrets.record(key));
      return reported(await retry(this.#plan(), errand));
    });
  }

  /** Erases the record. The account keeps its count of wrong guesses. */
  erase(who: SignIn, password: string): Promise<Erased | Wrong | Failure> {
    return this.#checked<Erased | Wrong>(who, flawIn(password), async (owner, token) => {
      const exchange = new Exchange(await this.#stretch(password, owner), owner);
      const outcome = await retry(this.#plan(), errands.erase(token, exchange));
      return outcome.result === "changed" ? { result: "erased" } : outcome;
    });
  }

  /** Runs `call` unless the arguments have a `flaw` or the token is not for the account. */
  async #checked<T>(
    { account, token }: SignIn,
    flaw: string | undefined,
    call: (owner: Owner, token: string) => Promise<T | Failure>,
  ): Promise<T | Failure> {
    if (flaw) return { result: "invalid", reason: flaw };
    if (!isTokenFor(token, account))
      return { result: "denied", reason: "the token is not for this account, so nothing was sent" };
    return call({ fleet: this.#fleet.id, account }, token);
  }

  #stretch(password: string, owner: Owner): Promise<Secrets> {
    return Secrets.stretch(password, owner, this.#fleet.stretching);
  }

  #plan(): Plan {
    return {
      route: new Route(this.#fleet.sites, this.#site),
      dial: (address, signal) => dial(address, this.#fleet.root, signal),
      deadline: performance.now() + this.#deadlineMs,
    };
  }
}

const flawInKey = (key: Uint8Array) => (key.length === 32 ? undefined : "the backup key must be 32 bytes");

const reported = (outcome: Changed | Wrong | errands.Overtaken | Failure): Changed | Wrong | Failure =>
  outcome.result === "overtaken" ? OVERTAKEN : outcome;
