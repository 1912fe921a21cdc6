// Section 11 of docs/protocol.md: the names in a move between fleets.

import { sha256 } from "@noble/hashes/sha2.js";
import type { Owner } from "./fleet.js";
import { join, kdf } from "./primitives.js";

export const parkingId = (key: Uint8Array, { fleet, account }: Owner, version: number): Uint8Array =>
  kdf(key, join("hushvault v5 parking", fleet, version >> 8, version & 255, account), 16);

/** With no id, only the count moves. */
export const destination = (fleet: Uint8Array, id?: Uint8Array): Uint8Array =>
  sha256(join("hushvault v5 destination", fleet, id ?? "")).slice(0, 16);
