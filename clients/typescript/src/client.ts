import { platformFor } from "#platform";
import { Account } from "./account.js";
import { Backup } from "./backup/backup.js";
import type { BackupOptions } from "./backup/options.js";
import type { Verdicts } from "./anchor.js";
import { nameInGeneration, type Confirmed } from "./generations.js";
import { withDefaults, type CallOptions, type Options } from "./options.js";
import type { Failure } from "./outcome.js";
import type { Platform } from "./platform/platform.js";
import { laterFleet, type Fleet } from "./protocol/fleet.js";
import { fetchFleet } from "./refresh.js";
import { inTurn, type Saves } from "./store.js";

/** An app's way to one fleet. */
export class Client {
  readonly #saves: Saves = new Map();
  readonly #verdicts: Verdicts = new Map();
  readonly #own: Partial<Platform>;
  #fleet: Fleet;
  #platform: Platform;
  readonly #fetchOld?: Platform["fetch"];

  // With `own` the app decides how to connect or to stretch. No gain was measured. It is off because the library brings
  // both. Give it only where those will not do. It has no journal entry, and no document.
  /** `own` may bring the app's own `fetch`, or its own way to stretch. */
  constructor(fleet: Fleet, own: Partial<Platform> = {}) {
    this.#own = own;
    this.#fleet = fleet;
    this.#platform = this.#platformFor(fleet);
    this.#fetchOld = fleet.predecessor && this.#platformFor(fleet.predecessor).fetch;
  }

  /**
   * Asks the gateways for a later fleet file. If there is one, accounts that are made from now on use it, and this
   * gives its bytes, to keep for `adopt`. Start it when the app starts, and never make a call wait for it.
   */
  async refresh(): Promise<Uint8Array | undefined> {
    const found = this.#fleet.root && (await fetchFleet(this.#platform, this.#fleet));
    if (!found || found.fleet.serial <= this.#fleet.serial) return undefined;
    return (await this.#isServed(found.fleet)) && this.#advanceTo(found.fleet) ? found.signed : undefined;
  }

  /** Takes what `refresh` gave earlier. It throws for a false or an older file, and then changes nothing. */
  adopt(signed: Uint8Array): void {
    this.#advanceTo(laterFleet(signed, this.#fleet));
  }

  /** One person's backup key on this device. `name` is as for `account`, without a generation. It sends nothing. */
  backup(name: string, options: BackupOptions): Backup {
    return new Backup(this, () => ({ fleet: this.#fleet, platform: this.#platform }), name, options);
  }

  /**
   * `name` must be what the app itself knows and remembers, never something that came with the credentials.
   * Whoever can change the name under which an app enrolls gets ten more guesses at its password.
   *
   * Throws a `BadAccount` if the credentials are for another name or fleet.
   */
  account(name: string, credentials: string, options: Options = {}): Account {
    const settings = { ...withDefaults(options), onReceipt: inTurn(this.#saves, name, options.onReceipt) };
    return new Account(
      this.#platform,
      this.#fleet,
      name,
      credentials,
      settings,
      this.#verdicts,
      this.#fetchOld,
    );
  }

  /**
   * The name for `account`, once the fleet has said that all earlier generations are locked or deleted. `name` is the
   * app's own. `generation` is the account service's word, and `earlier` has its credentials for each one before.
   * Call it when the password screen appears. Generation 0 sends nothing.
   */
  nameInGeneration(
    name: string,
    generation: number,
    earlier: readonly string[],
    options: Options & CallOptions = {},
  ): Promise<Confirmed | Failure> {
    return nameInGeneration(
      (...owner) => this.account(...owner, options),
      [name, generation, earlier],
      options,
    );
  }

  /** A file whose addresses or roots are all mistyped or dead could never be replaced, since the next comes by them. */
  async #isServed(fleet: Fleet): Promise<boolean> {
    try {
      return Boolean(await fetchFleet(this.#platformFor(fleet), fleet));
    } catch {
      return false;
    }
  }

  #advanceTo(later: Fleet): boolean {
    if (later.serial <= this.#fleet.serial) return false;
    this.#platform = this.#platformFor(later);
    this.#fleet = later;
    return true;
  }

  #platformFor(fleet: Fleet): Platform {
    const platform = platformFor(fleet.gatewayRoots);
    // An app that stretches in its own way needs no worker of ours.
    return {
      ...platform,
      ...(this.#own.stretch && { prepare: undefined, loaded: undefined, sealOpen: undefined }),
      ...this.#own,
    };
  }
}
