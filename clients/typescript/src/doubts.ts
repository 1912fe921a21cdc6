// What has left the phone and is not settled. A gateway may deliver any of it at any time.

import { equalBytes } from "@noble/curves/utils.js";
import type { Attempt, Sealed } from "./attempt.js";
import type { News } from "./outcome.js";
import { MOST_ENTRIES, type Entry } from "./protocol/receipt.js";

/** Each but one of them may have cost a guess. */
const MOST_ATTEMPTS = 11;

/** Hashes of a request, and of each of its passwords. */
export type Intent = { whole: string; current: string; next: string };

export class Doubts {
  /** The same request takes its attempt up again, at no second guess. The oldest is first. */
  #attempts: { intent: Intent; attempt: Attempt }[] = [];
  /** The writing tries and resets, of this process and of earlier ones. The oldest is first. */
  #entries: Entry[] = [];
  /** The app has been told that the password of this version still holds, and not since that it may be another. */
  resumedAt?: number;

  get entries(): Entry[] {
    return [...this.#entries];
  }

  get hasLatest(): boolean {
    return this.#entries.some(({ isLatest }) => isLatest);
  }

  /** The app has asked for a write that is none of the entries. */
  unmark(): void {
    for (const entry of this.#entries) entry.isLatest = false;
  }

  attemptFor({ whole }: Intent): Attempt | undefined {
    return this.#attempts.find(({ intent }) => intent.whole === whole)?.attempt;
  }

  /** The app makes a call. A status and a resumption have no intent. */
  begins(intent?: Intent): void {
    for (const other of this.#attempts) other.attempt.isDated ||= other.intent.whole !== intent?.whole;
  }

  /** A reset that lost a race is done, though it made no version and its password is not in force. */
  foundWrong({ current }: Intent): void {
    for (const { intent, attempt } of this.#attempts)
      attempt.isFollowed ||= attempt.deed.kind === "reset" && intent.next === current;
  }

  /** This `Finish` is about to leave, for the first time or again. */
  leaves(intent: Intent, attempt: Attempt, sealed: Sealed): void {
    attempt.leaves(sealed);
    this.forget(attempt);
    if (attempt.writes) {
      for (const other of this.#attempts) other.attempt.follow(sealed);
      this.unmark();
    }
    this.#attempts = [...this.#attempts, { intent, attempt }].slice(-MOST_ATTEMPTS);
    if (attempt.entry) this.#entries = [...this.#entries, attempt.entry].slice(-MOST_ENTRIES);
  }

  /** Adds what an earlier process left. */
  adopt(entries: Entry[]): void {
    const { hasLatest } = this;
    const lacking = entries
      .filter(({ share }) => !this.#entries.some((own) => equalBytes(own.share, share)))
      .map((entry) => ({ ...entry, isLatest: entry.isLatest && !hasLatest }));
    this.#entries = [...lacking, ...this.#entries]
      .sort((a, b) => Number(a.isLatest) - Number(b.isLatest))
      .slice(-MOST_ENTRIES);
  }

  /** Whether the record is a later one than `not_yet` spoke of. */
  isPastResuming(version: number): boolean {
    return version > (this.resumedAt ?? Infinity);
  }

  /**
   * The other requests' writes that may have taken this one's password out of force, or be taken for another device's
   * that has, if the record is at `version`.
   */
  changesBefore(version: number, { whole, current }: Intent): Entry[] {
    return this.#entries.filter((entry) => {
      const known = this.#attempts.find(({ attempt }) => attempt.has(entry))?.intent;
      const mayMatter =
        !known ||
        (entry.kind === "reset"
          ? known.next !== current
          : known.current === current && known.whole !== whole);
      const setsPassword = entry.kind === "password" || entry.kind === "reset";
      const seemsAnothers = this.isPastResuming(version) && known?.whole !== whole;
      return ((setsPassword && mayMatter) || seemsAnothers) && entry.earliest < version;
    });
  }

  forget(attempt: Attempt): void {
    this.#attempts = this.#attempts.filter((other) => other.attempt !== attempt);
    this.#entries = this.#entries.filter((entry) => !attempt.has(entry));
  }

  /** The app has heard of it, so the same request is a new try. */
  reportedWrong(entry: Entry): void {
    this.#attempts = this.#attempts.filter(({ attempt }) => !attempt.has(entry));
  }

  /** Its attempt stays, so that a repeat still hears what became of it. */
  strike(entry: Entry): void {
    this.#entries = this.#entries.filter((other) => other !== entry);
  }

  /** Strikes the writes that have taken effect. They did so in the order in which they last left. */
  takeNews(done: Entry[]): News {
    let news: News = {};
    for (const entry of this.#entries.filter((it) => done.includes(it))) {
      if (entry.kind === "erase") news = {};
      else if (entry.kind === "key") news.hasNewKey = true;
      else news.passwordSetAt = entry.calledAt;
      // What it has replaced, or has beaten to its version, no longer matters. But it may have been sent once more
      // under the version that it made, which a later write can still replace.
      const at = this.#entries.indexOf(entry);
      this.#entries = this.#entries.filter((other, index) => index > at || other.version > entry.version);
      // The app now hears of it, and may mean the same request as a new one. An old `changed` would then be false.
      for (const { attempt } of this.#attempts)
        attempt.isFollowed ||= entry.kind === "reset" && attempt.has(entry);
    }
    return news;
  }

  clear(): void {
    [this.#attempts, this.#entries, this.resumedAt] = [[], [], undefined];
  }
}
