import { platformFor } from "#platform";
import { Account } from "./account.js";
import { withDefaults, type Options } from "./options.js";
import type { Platform } from "./platform/platform.js";
import type { Fleet } from "./protocol/fleet.js";

/** An app's way to one fleet. */
export class Client {
  readonly #fleet: Fleet;
  readonly #platform: Platform;

  /** `own` may bring the app's own `fetch`, or its own way to stretch. */
  constructor(fleet: Fleet, own: Partial<Platform> = {}) {
    this.#fleet = fleet;
    this.#platform = { ...platformFor(fleet.gatewayRoots), ...own };
  }

  /**
   * `name` must be what the app itself knows and remembers, never something that came with the credentials.
   * Whoever can change the name under which an app enrolls gets ten more guesses at its password.
   *
   * Throws a `BadAccount` if the credentials are for another name or fleet.
   */
  account(name: string, credentials: string, options: Options = {}): Account {
    return new Account(this.#platform, this.#fleet, name, credentials, withDefaults(options));
  }
}
