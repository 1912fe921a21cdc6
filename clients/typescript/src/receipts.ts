// A session's bookmark, and what ends or narrows it.

import { hasOthers, names, type Bookmark } from "./bookmark.js";
import type { Call } from "./call.js";
import type { Owner } from "./protocol/fleet.js";
import { encodeReceipt } from "./protocol/receipt.js";
import type { Places } from "./store.js";

export class Receipts {
  bookmark?: Bookmark;

  constructor(
    private readonly owner: Owner,
    readonly places: Places,
  ) {}

  get text(): string | undefined {
    return this.bookmark && encodeReceipt(this.bookmark, this.owner);
  }

  /** Makes this the bookmark once it is saved, or else throws a `Stop`. */
  async save(bookmark: Bookmark, call: Call): Promise<void> {
    const text = encodeReceipt(bookmark, this.owner);
    // It begins even in a call that has been cancelled.
    const saved = this.places.save(text).catch(() => call.end("not_saved"));
    await call.waitFor("not_saved", () => saved);
    call.signal.throwIfAborted();
    this.bookmark = bookmark;
  }

  /** The app is being told that the record of this version may be any of its writes'. */
  tell(version: number): void {
    const it = this.bookmark;
    this.bookmark = it && version <= it.last ? { ...it, floor: version } : undefined;
  }

  /** That write has no more effect. Earlier ones may still be in doubt. */
  strike(name?: Uint8Array): void {
    const it = this.bookmark;
    if (it && names(it, name)) this.bookmark = hasOthers(it) ? { ...it, isLatest: false } : undefined;
  }

  /** That write had not taken effect by this version. If it never can, a long trace need not ask about it again. */
  forgetIfDead(name: Uint8Array, present: number): void {
    const it = this.bookmark!;
    const earlier = it.earlier.filter((write) => !names(write, name) || write.last >= present);
    // The app must hear that the record has moved, which a write that may yet arrive would hide.
    const hasUnnamed = it.hasUnnamed || (earlier.length < it.earlier.length && it.last >= present);
    this.bookmark = { ...it, earlier, hasUnnamed };
  }

  /** The bookmark, unless it stands for that write alone. */
  besides(name?: Uint8Array): Bookmark | undefined {
    const it = this.bookmark;
    return it && (hasOthers(it) || !names(it, name)) ? it : undefined;
  }
}
