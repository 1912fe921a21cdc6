// Section 12 of docs/protocol.md: how a phone tells, with no password, whether a record that it once saw is in force.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Owner } from "./fleet.js";
import { resetCheck } from "./password.js";
import { join } from "./primitives.js";

const mark = (...parts: (string | Uint8Array)[]): string => bytesToHex(sha256(join(...parts)).slice(0, 16));

export const markOfKey = (key: Uint8Array, owner: Owner): string =>
  mark("hushvault v7 key mark", resetCheck(key, owner));

/** Of the record that a copy with this name becomes as it arrives. */
export const markOfCopy = (name: Uint8Array): string => mark("hushvault v7 record mark", name);
