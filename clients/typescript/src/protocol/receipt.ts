// A receipt: a bookmark as the text that an app stores. crates/client/src/machine/receipt.rs has the format.

import { equalBytes, bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { KINDS, bookmarkOf, covering, writesOf, type Bookmark, type Entry } from "../bookmark.js";
import { Reader } from "./encoding.js";
import type { Owner } from "./fleet.js";
import { join } from "./primitives.js";

const [FORMAT, LATEST, UNNAMED, CHECK_BYTES] = [5, 128, 64, 4];
const [ENTRY_IN_4, MOST_ENTRIES_IN_4, RESENT_IN_4] = [45, 10, 64];

const checkOf = (format: number, body: Uint8Array, { fleet, account }: Owner) =>
  sha256(join(`hushvault v${format} receipt`, fleet, body, account)).subarray(0, CHECK_BYTES);

export function encodeReceipt(it: Bookmark, owner: Owner): string {
  const flags = (it.isLatest ? LATEST : 0) + (it.hasUnnamed ? UNNAMED : 0);
  const entries = writesOf(it).map(({ kind, first, last, name, date }) => {
    const versions = [first, last].map((version) => numberToBytesBE(version, 4));
    return join(
      KINDS.indexOf(kind),
      ...versions,
      name,
      new Uint8Array(32 - name.length),
      numberToBytesBE(date, 8),
    );
  });
  const body = join(FORMAT, flags, numberToBytesBE(it.floor, 4), ...entries);
  return bytesToHex(join(body, checkOf(FORMAT, body, owner)));
}

/** All that can be checked of another account's receipt of version 5. */
export const hasReceiptsShape = (text: string): boolean => /^05[0-9a-f]{18}([0-9a-f]{98})+$/.test(text);

/** Gives nothing for text that is damaged, or is another account's. */
export function decodeReceipt(text: string, owner: Owner): Bookmark | undefined {
  try {
    const bytes = hexToBytes(text.trim());
    const [reader, format] = [new Reader(bytes.subarray(0, -CHECK_BYTES)), bytes[0] === FORMAT ? FORMAT : 4];
    if (!equalBytes(checkOf(format, reader.rest, owner), bytes.subarray(-CHECK_BYTES))) return undefined;
    if (format === 4) return readVersion4(reader);
    const [, flags, floor, entries] = [reader.byte(), reader.byte(), version(reader), [] as Entry[]];
    while (reader.rest.length > 0) {
      const [kind, first, last] = [reader.byte(), version(reader), version(reader)];
      entries.push({ ...write(kind, reader), first, last });
    }
    const [latest, hasUnnamed, isLatest] = [entries.shift(), !!(flags & UNNAMED), !!(flags & LATEST)];
    return latest && { ...latest, earlier: entries.reverse(), floor, hasUnnamed, isLatest };
  } catch {
    return undefined;
  }
}

/** That was a list of writes, the oldest first: kind and flags, highest version, name, and a time. */
function readVersion4(reader: Reader): Bookmark | undefined {
  const isFull = reader.rest.length >= MOST_ENTRIES_IN_4 * ENTRY_IN_4;
  let bookmark: Bookmark | undefined;
  while (reader.rest.length > 0) {
    const entry = new Reader(reader.bytes(ENTRY_IN_4));
    const [flags, last] = [entry.byte(), version(entry)];
    // The try may then have been counted on a lower version.
    const [isResent, named] = [!!(flags & RESENT_IN_4), write(flags % RESENT_IN_4, entry)];
    // It did not say where a reset began, and a full list may have dropped a write.
    const floor = isResent || isFull || named.kind === "reset" ? 0 : last;
    const own = bookmarkOf({ ...named, first: Math.max(last - Number(isResent), 0), last });
    bookmark = covering(bookmark, { ...own, floor, hasUnnamed: isFull, isLatest: !!(flags & LATEST) });
  }
  return bookmark;
}

const version = (reader: Reader) => Number(bytesToNumberBE(reader.bytes(4)));

function write(index: number, reader: Reader): Omit<Entry, "first" | "last"> {
  const kind = KINDS[index];
  const name = reader.bytes(kind === "reset" ? 16 : 32);
  if (!kind || reader.bytes(32 - name.length).some(Boolean)) throw new RangeError("that is no write");
  return { kind, name, date: Number(bytesToNumberBE(reader.bytes(8))) };
}
