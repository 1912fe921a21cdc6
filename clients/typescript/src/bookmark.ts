// All that outlives the app's process of its writes in doubt, however many they are. Nothing in it is secret.
//
// Each write replaces one version of the record, and versions only rise. So while the account is at the `floor`, none
// of them has taken effect, and once it is past the `last`, none still can. Only the last to leave keeps its name.

import { equalBytes } from "@noble/curves/utils.js";

export const KINDS = ["password", "key", "erase", "reset"] as const;

export type Bookmark = Readonly<{
  kind: (typeof KINDS)[number];
  /** A try's share, or a reset's id. */
  name: Uint8Array;
  /** No proof goes to a later version than this until the write has been recalled. */
  floor: number;
  /** The lowest version that the write may have replaced, or been counted on. */
  first: number;
  /** The highest that any write in doubt was sent against. */
  last: number;
  /** Earlier writes are in doubt too. */
  hasOthers: boolean;
  /** The app has asked for no other write since, so this is the one that it asks about. */
  isLatest: boolean;
}>;

export const names = (it: { name: Uint8Array }, name?: Uint8Array): boolean =>
  !!name && equalBytes(it.name, name);

export const keepsThePassword = (it?: Bookmark): boolean =>
  !it?.hasOthers && (it?.kind === "key" || it?.kind === "erase");

/** The later write's bookmark, widened to cover the earlier ones. */
export const covering = (earlier: Bookmark | undefined, later: Bookmark): Bookmark =>
  !earlier
    ? later
    : {
        ...later,
        floor: Math.min(earlier.floor, later.floor),
        last: Math.max(earlier.last, later.last),
        hasOthers: earlier.hasOthers || later.hasOthers || !names(earlier, later.name),
      };

/** The same, for two whose order is not known. */
export function merged(own: Bookmark | undefined, stored: Bookmark): Bookmark {
  if (!own) return stored;
  const isLatest = own.isLatest && stored.isLatest && names(own, stored.name);
  return { ...(stored.last > own.last ? covering(own, stored) : covering(stored, own)), isLatest };
}

export type Verdict =
  | "in_force" // The named write made the present record, and no other can replace it.
  | "unchanged" // None of the writes has taken effect, and one still may.
  | "overtaken" // None has, and none ever will. Another device has written.
  | "unsure"; // The record has changed, and the phone cannot tell whose write is in force, or will stay so.

/** `isDone` is whether the named write has taken effect, and `present` the account's version after that was heard. */
export function verdictOn(
  { floor, first, last, hasOthers }: Bookmark,
  isDone: boolean,
  present: number,
): Verdict {
  if (isDone) return present > first + 1 || (hasOthers && present <= last) ? "unsure" : "in_force";
  if (hasOthers) return present > floor ? "unsure" : "unchanged";
  return present > last ? "overtaken" : "unchanged";
}
