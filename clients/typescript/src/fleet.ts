// Sections 1 and 2 of docs/protocol.md: the fleet file and the token.

import { X509Certificate } from "node:crypto";
import { hexToBytes } from "@noble/hashes/utils.js";

export type Stretching = { memory_kib: number; passes: number; lanes: number };
export type Address = { host: string; port: number };
export type Fleet = { id: Uint8Array; root: string; stretching: Stretching; sites: Address[][] };

/** Whose record, in which fleet. Both are bound into the salt and the exchange. */
export type Owner = { fleet: Uint8Array; account: string };

/** Reads the text of `fleet.json`, and throws if it cannot be used. No app may allow test fleets. */
export function parseFleet(text: string, { allowTestFleets = false } = {}): Fleet {
  try {
    const { version = 1, fleet, root, stretching, sites, test_fleet } = JSON.parse(text);
    if (version !== 1) throw new Error(`it has version ${version}, and this client knows version 1`);
    if (test_fleet && !allowTestFleets) throw new Error("it is a test fleet's, whose secrets are public");
    if (!/^[0-9a-f]{64}$/i.test(fleet)) throw new Error("its id is not 32 bytes");
    const { memory_kib, passes, lanes } = stretching;
    if (![memory_kib, passes, lanes].every((cost) => Number.isInteger(cost) && cost > 0)) {
      throw new Error("its stretching is incomplete");
    }
    if (sites.flat().length === 0) throw new Error("it lists no box");
    return {
      id: hexToBytes(fleet),
      // Parsed here because Node takes an empty root to mean every public authority.
      root: new X509Certificate(root).toString(),
      stretching: { memory_kib, passes, lanes },
      sites: sites.map((site: string[]) => site.map(parseAddress)),
    };
  } catch (cause) {
    throw new Error("the fleet file cannot be used; ship the one that the fleet's founding wrote", { cause });
  }
}

function parseAddress(text: string): Address {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(text) ?? [];
  if (!host || Number(port) > 65535) throw new Error(`${text} is not host:port`);
  return { host, port: Number(port) };
}

/** Whether a token claims to be for this account. Only a box can tell whether it is genuine. */
export function isTokenFor(token: string, account: string): boolean {
  const [, claims = ""] = /^[\w-]+\.([\w-]+)\.[\w-]+$/.exec(token) ?? [];
  try {
    const { sub } = JSON.parse(Buffer.from(claims, "base64url").toString());
    return typeof sub === "string" && sub === account;
  } catch {
    return false;
  }
}
