// Two ways back to a backup key that need no vault: a recovery code, and a copy under a passkey's secret.
// Both are frozen by docs/backup-vectors.json.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { join, kdf, seal, unseal } from "../protocol/primitives.js";
import { normalised } from "../protocol/spelling.js";

const PREFIX = "hv";
/** No code takes this many bytes, however it is spaced. */
const LONGEST_TEXT = 1000;
const KEY_BYTES = 32;

/** The key in Bech32m (BIP 350), without the separator: 15 groups of four capitals and digits. */
export const codeFor = (key: Uint8Array): string =>
  bech32m.encode(PREFIX, bech32m.toWords(key)).replace("1", "").toUpperCase().match(/.{4}/g)!.join("-");

/** Takes a code in any case and with any spacing, and O for 0, or I or 1 for L. Any four typos are noticed. */
export function keyInCode(typed: string): Uint8Array | undefined {
  if (typed.length > LONGEST_TEXT || join(typed).length > LONGEST_TEXT) return undefined;
  const plain = normalised(typed, "folded")
    .replace(/[^0-9a-zA-Z]/g, "")
    .toLowerCase()
    .replace(/[oi1]/g, (it) => (it === "o" ? "0" : "l"));
  if (!plain.startsWith(PREFIX)) return undefined;
  const decoded = bech32m.decodeUnsafe(`${PREFIX}1${plain.slice(PREFIX.length)}`);
  const key = decoded && bech32m.fromWordsUnsafe(decoded.words);
  return key && key.length === KEY_BYTES ? key : undefined;
}

const wrapper = (secret: Uint8Array) =>
  kdf(sha256(join("hushvault v7 passkey", secret)), "hushvault v1 wrap", 32);

/** `secret` is the output of WebAuthn's PRF. The result is no secret, so any server may keep it. */
export const wrap = (key: Uint8Array, secret: Uint8Array): string => bytesToHex(seal(wrapper(secret), key));

export function unwrap(wrapped: string, secret: Uint8Array): Uint8Array | undefined {
  try {
    const key = unseal(wrapper(secret), hexToBytes(wrapped.trim()));
    return key.length === KEY_BYTES ? key : undefined;
  } catch {
    return undefined;
  }
}
