// What an app may choose.

import type { Obstacle } from "./outcome.js";
import { MOST_COST, type Stretching } from "./protocol/fleet.js";
import { DEFAULT_BITS } from "./strength.js";

export type Options = {
  // `site` spares a new phone the search for its site, a gain that was not measured. It is off because the library
  // cannot know where the phone is. Set it if the app does. See journal/client-timers.md.
  /** The site nearest to the phone. Without it the client uses the fleet file's `nearest`, or asks every site. */
  site?: number;
  /** How long a call keeps trying, not counting its stretching. */
  deadlineMs?: number;
  /** What a new password must have, in bits. No existing password is ever refused. */
  leastStrength?: number;
  /** The most at which the app will stretch for a record, so that none can exhaust the phone. */
  mostCost?: Omit<Stretching, "lanes">;
  /** Hears within about two seconds why a call is still waiting, and again if a better reason is found. */
  onObstacle?: (obstacle: Obstacle, reason: string) => void;
  /**
   * Where the account saves its receipt, and finds it after a restart: `localStorage`, or in Node a folder's path.
   * What goes to `localStorage` goes to IndexedDB too, so that it outlasts a crash.
   * Accounts and processes may share one. Without this or `onReceipt`, no password can be changed or reset.
   */
  keepReceiptsIn?: Storage | string;
  /**
   * For an app that stores the receipt itself. It is awaited before each write leaves, and must replace the stored text
   * durably. The text has no secret. If this throws, the write is not sent. A `Client` makes one such call at a time for each name.
   */
  onReceipt?: (receipt: string) => void | Promise<void>;
  /** What such an app last stored for this account, if anything. */
  storedReceipt?: string | null;
  // `onlyBox` shows what one box answers, and there is no gain to measure. It is off because no other box can then step
  // in. Never set it in an app. It has no journal entry: see `box` in docs/interface.md.
  /** Have this box alone take the calls. This is for tests and probers. */
  onlyBox?: number;
};

/** Cancelling ends a call as `refused` or `unknown`. It cannot call back what has been sent. */
export type CallOptions = { signal?: AbortSignal };

export const withDefaults = ({
  deadlineMs = 10_000,
  leastStrength = DEFAULT_BITS,
  mostCost = MOST_COST,
  ...rest
}: Options) => ({ deadlineMs, leastStrength, mostCost, ...rest });

export type Settings = ReturnType<typeof withDefaults>;
