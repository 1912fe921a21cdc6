// What an app gives a `Backup`.

import type { Options } from "../options.js";

/** The device's secure store, such as its keychain. It holds keys, so keep it out of the device's own backups. */
export type SecureStore = {
  /** Gives nothing only if the item was never set. A store that is locked or unreadable must throw. */
  getItem(item: string): string | null | undefined | Promise<string | null | undefined>;
  /** Replaces the item whole or not at all, and ends once that is durable. */
  setItem(item: string, text: string): unknown;
  /**
   * In Node, a folder that all processes on this store name, so that their calls take turns. Without it they must make
   * no calls at once, or one could drop the other's key. A browser's tabs take turns by themselves.
   */
  lockFolder?: string;
};

/**
 * What the app must ask its account service for. With `startOver`, the person gives up their backup: if that is still
 * their generation, the service first deletes its name and raises it.
 */
export type Need = { startOver?: number };

/** The account service's answer. `earlier` has credentials with the scope `status` for each earlier generation. */
export type Grant = { credentials: string; generation?: number; earlier?: readonly string[] };

export type BackupOptions = Omit<Options, "keepReceiptsIn" | "onReceipt" | "storedReceipt"> & {
  store: SecureStore;
  /** Asks the account service, once in each call that needs the vault. */
  credentials: (need: Need) => Grant | Promise<Grant>;
  // It gains reminders that cost no guess, and one more stretch is its price. It is off because whoever reads the store
  // can then test passwords without limit. Turn it on if the app shows reminders. See journal/one-backup-object.md.
  /** Stores what `checkPassword` needs. */
  passwordCheck?: boolean;
};
