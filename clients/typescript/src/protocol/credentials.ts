// Section 2 of docs/protocol.md: what an app gets from the account service.

import { bytesToHex } from "@noble/hashes/utils.js";
import type { Owner } from "./fleet.js";
import type { Denial } from "./messages.js";
import { Pepper } from "./pepper.js";

export type Credentials = {
  pass: Uint8Array;
  passKey: Uint8Array;
  pepper?: Pepper;
  token: string;
  /** What the token claims to allow, unless that is everything. */
  scope?: string[];
  pepperTag?: unknown;
};

/** Why a text is not credentials. */
export type BadCredentials = "empty" | "stray" | "parts" | "pass" | "too_long";

const MAX_TOKEN = 1500;

const fromBase64Url = (text: string): Uint8Array =>
  Uint8Array.from(atob(text.replaceAll("-", "+").replaceAll("_", "/")), (char) => char.charCodeAt(0));

/** Checks that the token claims to be this owner's. Only a box can tell whether it is genuine. */
export function parseCredentials(text: string, owner: Owner): Credentials | BadCredentials | Denial {
  const word = text.trim();
  if (word === "") return "empty";
  const [pass = "", token, ...more] = word.split("~");
  if (/[^\w.~-]/.test(word) || more.length > 0) return "stray";
  if (token === undefined) return "parts";
  if (token.length > MAX_TOKEN) return "too_long";
  if (!/^([\w-]{64}|[\w-]{107})$/.test(pass)) return "pass";
  const [, claims, signature] = /^[\w-]+\.([\w-]+)\.([\w-]*)$/.exec(token) ?? [];
  if (!claims) return "malformed";
  if (!signature) return "algorithm";
  let words: string[] | undefined;
  let pepperTag: unknown;
  try {
    const json = new TextDecoder("utf-8", { fatal: true }).decode(fromBase64Url(claims));
    const { sub, aud, scope, pepper_tag } = JSON.parse(json) as Record<string, unknown>;
    if (typeof sub !== "string" || aud === undefined) return "malformed";
    const fleets = [aud].flat().map((it) => typeof it === "string" && it.toLowerCase());
    if (!fleets.includes(bytesToHex(owner.fleet))) return "other_fleet";
    if (sub !== owner.account) return "other_account";
    if (typeof scope === "string") words = scope.split(" ");
    if (Array.isArray(scope)) words = scope.map(String);
    pepperTag = pepper_tag ?? undefined;
  } catch {
    return "malformed";
  }
  const bytes = fromBase64Url(pass);
  const pepper = bytes.length > 48 ? new Pepper(bytes.slice(48), owner) : undefined;
  return {
    pass: bytes.slice(0, 16),
    passKey: bytes.slice(16, 48),
    pepper,
    token,
    ...(words && { scope: words }),
    ...(pepperTag !== undefined && { pepperTag }),
  };
}
