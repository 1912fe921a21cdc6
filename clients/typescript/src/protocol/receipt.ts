// A receipt: the unsettled writing tries and resets, as text that an app keeps for its next process. It has no secret.

import { equalBytes, bytesToNumberBE, numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Reader } from "./encoding.js";
import type { Owner } from "./fleet.js";
import { join } from "./primitives.js";

const KINDS = ["password", "key", "erase", "reset"] as const;
const LATEST = 128;
const RESENT = 64;
const CHECK_BYTES = 4;
export const MOST_ENTRIES = 10;

export type Entry = {
  kind: (typeof KINDS)[number];
  /** The last version under which it was sent. */
  version: number;
  /** It has replaced no earlier one. A reset goes from version to version with no recall, so this may be lower. */
  earliest: number;
  /** This try may have been counted on a lower version than `version`. */
  isResent: boolean;
  /** Or a reset's id. */
  share: Uint8Array;
  /** The app has asked for no other write since. */
  isLatest: boolean;
  /** When the last call that sent it began. This is how the app knows it. */
  calledAt: number;
};

const checkOf = (entries: Uint8Array, { fleet, account }: Owner) =>
  sha256(join("hushvault v4 receipt", fleet, entries, account)).subarray(0, CHECK_BYTES);

export function encodeReceipt(entries: Entry[], owner: Owner): string {
  const encode = ({ kind, version, share, isLatest, isResent, calledAt }: Entry) =>
    join(
      KINDS.indexOf(kind) + (isLatest ? LATEST : 0) + (isResent ? RESENT : 0),
      numberToBytesBE(version, 4),
      share,
      new Uint8Array(32 - share.length),
      numberToBytesBE(calledAt, 8),
    );
  const bytes = join(...entries.map(encode));
  return bytesToHex(join(bytes, checkOf(bytes, owner)));
}

/** Gives nothing for text that is damaged, or is another account's. */
export function decodeReceipt(text: string, owner: Owner): Entry[] | undefined {
  try {
    const bytes = hexToBytes(text);
    const [reader, entries] = [new Reader(bytes.subarray(0, -CHECK_BYTES)), [] as Entry[]];
    if (!equalBytes(checkOf(reader.rest, owner), bytes.subarray(-CHECK_BYTES))) return undefined;
    do {
      const first = reader.byte();
      const kind = KINDS[first % RESENT];
      if (!kind || entries.length === MOST_ENTRIES) return undefined;
      const version = Number(bytesToNumberBE(reader.bytes(4)));
      const [earliest, length] = kind === "reset" ? [0, 16] : [version, 32];
      const flags = { isLatest: first >= LATEST, isResent: (first & RESENT) !== 0 };
      const share = reader.bytes(length);
      if (reader.bytes(32 - length).some(Boolean)) return undefined;
      const calledAt = Number(bytesToNumberBE(reader.bytes(8)));
      // It could not be written again.
      if (!Number.isSafeInteger(calledAt)) return undefined;
      entries.push({ kind, version, earliest, share, calledAt, ...flags });
    } while (reader.rest.length > 0);
    return entries;
  } catch {
    return undefined;
  }
}
