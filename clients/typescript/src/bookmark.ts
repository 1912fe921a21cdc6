// All that outlives the app's process of its writes in doubt, however many they are. Nothing in it is secret.
//
// Each write replaces one version of the record, and versions only rise. So while the account is at the `floor`, none
// of them has taken effect, and once it is past the `last`, none still can. Most often the fate of the last to leave
// says all. If it does not, the record is traced back through the others.

import { bytesToHex, equalBytes } from "@noble/curves/utils.js";

export const KINDS = ["password", "key", "erase", "reset"] as const;

/** A write that has left the phone. */
export type Entry = Readonly<{
  kind: (typeof KINDS)[number];
  /** A try's share, or a reset's id. */
  name: Uint8Array;
  /** The lowest version that it may have replaced, or been counted on. */
  first: number;
  /** It was sent against no higher one, and nor was any earlier write. */
  last: number;
  /** When its latest call began, in milliseconds since 1970, or 0 if that is not known. The person knows it by this. */
  date: number;
}>;

/** The last write to leave, and what came before. */
export type Bookmark = Entry &
  Readonly<{
    /** The oldest first. */
    earlier: readonly Entry[];
    /** No proof goes to a later version than this until the last write has been recalled. */
    floor: number;
    /** There may be more, whose names are lost or forgotten. */
    hasUnnamed: boolean;
    /** The app has asked for no other write since, so this is the one that it asks about. */
    isLatest: boolean;
  }>;

/** For the app's latest write alone. */
export const bookmarkOf = (it: Entry): Bookmark => ({
  ...it,
  earlier: [],
  floor: it.first,
  hasUnnamed: false,
  isLatest: true,
});

/** The `last` of writes whose receipt cannot be read, until the present version is heard. No record gets so far. */
const UNKNOWN = 0xfffe;
/** Stands for writes whose names are lost. No fleet has seen it. */
const NAMELESS = new Uint8Array(16);

/** Stands for a stored receipt that cannot be read. Its writes may have taken effect, and may be on their way. */
export const ANY_WRITES: Bookmark = {
  ...bookmarkOf({ kind: "reset", name: NAMELESS, first: 0, last: UNKNOWN, date: 0 }),
  hasUnnamed: true,
  isLatest: false,
};

/**
 * The same doubts in another fleet, which knows neither the writes' names nor their versions.
 * `isOver` says that no named write can still take effect, and `date` is that of a new password which has.
 */
export const carried = (it: Bookmark, isOver: boolean, date = 0): Bookmark => ({
  ...ANY_WRITES,
  last: isOver && !it.hasUnnamed ? 0 : UNKNOWN,
  date,
});

export const namesAWrite = (it: Bookmark): boolean => writesOf(it).some((write) => !names(write, NAMELESS));

/** The account is at this version, so nothing was sent against a later one. */
export function boundBy(it: Bookmark, present: number): Bookmark {
  const bound = <T extends Entry>(write: T) => (write.last === UNKNOWN ? { ...write, last: present } : write);
  return { ...bound(it), earlier: it.earlier.map(bound) };
}

/** The latest first. */
export const writesOf = ({ kind, name, first, last, date, earlier }: Bookmark): Entry[] =>
  [...earlier, { kind, name, first, last, date }].reverse();

export const names = (it: { name: Uint8Array }, name?: Uint8Array): boolean =>
  !!name && equalBytes(it.name, name);

export const hasOthers = (it: Bookmark): boolean => it.hasUnnamed || it.earlier.length > 0;

const setsAPassword = ({ kind }: Entry) => kind === "password" || kind === "reset";

export const keepsThePassword = (it?: Bookmark): boolean => !!it && !hasOthers(it) && !setsAPassword(it);

/** The later write's bookmark, widened to cover the earlier ones. */
export function covering(other: Bookmark | undefined, later: Bookmark): Bookmark {
  if (!other) return later;
  const all = [...writesOf(later).slice(1), ...writesOf(other)].sort((a, b) => b.last - a.last);
  const named = new Set([bytesToHex(later.name)]);
  return {
    ...later,
    earlier: all.filter(({ name }) => !named.has(bytesToHex(name)) && named.add(bytesToHex(name))).reverse(),
    floor: Math.min(other.floor, later.floor),
    last: Math.max(other.last, later.last),
    hasUnnamed: other.hasUnnamed || later.hasUnnamed,
  };
}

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
  | "unsure"; // The record has changed, and the named write does not show whose is in force, or will stay so.

/** `isDone` is whether the named write has taken effect, and `present` the account's version after that was heard. */
export function verdictOn(it: Bookmark, isDone: boolean, present: number): Verdict {
  const { floor, first, last } = it;
  if (isDone) return present > first + 1 || (hasOthers(it) && present <= last) ? "unsure" : "in_force";
  // No write replaces version 0, so those were made elsewhere.
  if (hasOthers(it)) return present > floor || present === 0 ? "unsure" : "unchanged";
  return present > last ? "overtaken" : "unchanged";
}

/**
 * Goes back from the `present` version, and says whether this phone's writes have made it. If that is not known, the
 * date is that of its latest new password which is known to have taken effect.
 *
 * A recall does not say which version a write made. But if as many are done as there are versions above the lowest that
 * they can have replaced, they made all of those.
 */
export async function trace(
  it: Bookmark,
  present: number,
  isDone: (write: Entry) => Promise<boolean>,
): Promise<{ isOwn: boolean; passwordSetAt?: number }> {
  const done: Entry[] = [];
  let [top, makers, isAsItWas] = [present, [] as Entry[], false];
  for (const write of writesOf(it)) {
    if (write.first >= present || !(await isDone(write))) continue;
    done.push(write);
    // It has left no password, not even the one that was.
    if (write.kind === "erase") break;
    const base = top - makers.push(write);
    // Two processes may have sent theirs side by side, and either may have come last.
    if (makers.length > 1 && write.last > base) break;
    if (makers.some(({ first }) => first < base)) continue;
    const passwordSetAt = makers.find(setsAPassword)?.date;
    if (passwordSetAt === 0) break;
    if (passwordSetAt) return { isOwn: true, passwordSetAt };
    [top, makers, isAsItWas] = [base, [], base <= it.floor];
  }
  if (isAsItWas) return { isOwn: true };
  done.push(...writesOf(it).filter((write) => names(write, NAMELESS)));
  const last = done.find((write) => write.kind === "erase" || (setsAPassword(write) && write.date));
  return { isOwn: false, passwordSetAt: last?.kind === "erase" ? undefined : last?.date };
}
