// What an account remembers between calls, so that none costs a guess that an earlier one could have spared.

import { equalBytes } from "@noble/curves/utils.js";
import type { Attempt } from "./attempt.js";
import { names } from "./bookmark.js";
import type { Spelling } from "./protocol/spelling.js";

/** Far more than a person makes on one screen. The bookmark still covers a write that is dropped. */
const MOST_DOUBTS = 100;
const MOST_REFUNDS = 9;

/** Hashes of a request, and of each of its passwords. */
export type Intent = { whole: Spelt; current: Spelt; next: string };
type Spelt = Record<Spelling, string>;

/**
 * It is inherited if the predecessor judged it, on the record of which this fleet's is a copy. It has an anchor if it
 * repeated an earlier try from that. No recall finds such a one, so its password is tried from there again.
 */
type Typo = { name: Uint8Array; first: number; last: number; isInherited?: true; anchor?: Uint8Array };

/** Each entry is under the spelling of the record that it tried, or one text could hear the verdict on another. */
class BySpelling<T> extends Map<string, T> {
  find({ folded, nfkc }: Spelt): T | undefined {
    return this.get(folded) ?? this.get(nfkc);
  }

  forget({ folded, nfkc }: Spelt): void {
    for (const key of [folded, nfkc]) this.delete(key);
  }
}

export class Memory {
  /** The attempts in doubt, by their whole intent. The same request takes its own up again, at no second guess. */
  readonly doubts = new BySpelling<{ intent: Intent; attempt: Attempt }>();
  /** The tries that the app has heard to be wrong, by their password, with the versions that they were sent against. */
  readonly typos = new BySpelling<Typo>();
  /** The wrong tries since the last right one. The next right try names them, which refunds the fleet's allowance. */
  unrefunded: Uint8Array[] = [];

  /** What went to the version that the write `made` came after it, and stays. So do the typos, which have their versions. */
  startAfresh(made: number): void {
    for (const [key, { attempt }] of this.doubts) if (attempt.sent!.last < made) this.doubts.delete(key);
    this.unrefunded = [];
  }

  keep(intent: Intent, attempt: Attempt): void {
    const [oldest] = this.doubts.set(intent.whole[attempt.spelling], { intent, attempt }).keys();
    if (this.doubts.size > MOST_DOUBTS) this.doubts.delete(oldest!);
  }

  doubtOf(write: { name: Uint8Array }): { intent: Intent; attempt: Attempt } | undefined {
    return [...this.doubts.values()].find(({ attempt }) => names(write, attempt.name));
  }

  /** Whether an enrollment in doubt can still take effect on this version. The bookmark has none. */
  mayEnrollAt(version: number): boolean {
    return [...this.doubts.values()].some(
      ({ attempt: { deed } }) => deed.kind === "enroll" && deed.version >= version,
    );
  }

  /** The app is being told that this try was wrong. If that is outdated, the same password is a new try. */
  wasWrong(name: Uint8Array, isOutdated: boolean, anchor?: Uint8Array): void {
    if (this.unrefunded.length < MOST_REFUNDS && !this.unrefunded.some((it) => equalBytes(it, name)))
      this.unrefunded.push(name);
    const { intent, attempt } = this.doubtOf({ name }) ?? {};
    if (!intent || !attempt?.sent) return;
    this.doubts.delete(intent.whole[attempt.spelling]);
    if (!isOutdated)
      this.typos.set(intent.current[attempt.spelling], {
        name,
        first: attempt.sent.first,
        last: attempt.sent.last,
        anchor,
      });
  }
}
