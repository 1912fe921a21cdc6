// Section 1 of docs/protocol.md: the fleet file.

import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { join } from "./primitives.js";

export const SIGNED_FILE_PATH = "/v2/fleet";
export const MAX_SIGNED_FILE = 64 * 1024;

export type Stretching = { memory_kib: number; passes: number; lanes: number };

export type Fleet = {
  id: Uint8Array;
  /** The Ed25519 key that signs later files. Without it, this one is never replaced. */
  root?: Uint8Array;
  serial: number;
  isTest?: boolean;
  /** The X-Wing public key. It alone tells the fleet from an impostor. */
  key: Uint8Array;
  stretching: Stretching;
  /** The founders' cost. A broken box can sign files and answers, so no cheaper one is taken from either. */
  leastStretching: Stretching;
  /** The fingerprint of the account service's pepper secret, unless the founders chose to have none. */
  pepper: string | null;
  /** For each site, its gateways' URLs. */
  sites: string[][];
  nearest?: string;
  /** In PEM. Only Node can honour it: a browser trusts what its owner has installed. */
  gatewayRoots?: string;
  /** The fleet whose accounts move to this one. Only a file that the app ships may name one. */
  predecessor?: Fleet;
};

/** What `fleet.json` should hold. */
type File = Pick<Fleet, "stretching" | "pepper"> & {
  version: number;
  fleet: string;
  root?: string;
  serial?: number;
  key: string;
  test_fleet?: boolean;
  least_stretching: Stretching;
  sites: { url: string }[][];
  nearest?: { url: string };
  gateway_roots?: string | null;
  predecessor?: File | null;
};

/** Whose record, in which fleet. Both are bound into the salt and the exchange. */
export type Owner = { fleet: Uint8Array; account: string };

const isWithin = (value: number, least: number, most: number) =>
  Number.isInteger(value) && value >= least && value <= most;

export const isValidCost = ({ memory_kib, passes, lanes }: Stretching): boolean =>
  isWithin(passes, 1, 255) && isWithin(lanes, 1, 255) && isWithin(memory_kib, 8 * lanes, 4 * 1024 * 1024);

/** The most that a later file may name, and that a record may have unless the app says otherwise. */
export const MOST_COST = { memory_kib: 256 * 1024, passes: 12 };

/** More lanes than the least has would help a parallel attacker. */
export const liesWithin = (cost: Stretching, least: Stretching, most: typeof MOST_COST): boolean =>
  isWithin(cost.memory_kib, least.memory_kib, most.memory_kib) &&
  isWithin(cost.passes, least.passes, most.passes) &&
  cost.lanes <= least.lanes;

/** The one with more work. Of two with the same, the one with more memory, and then with fewer lanes. */
export function orDearer(a: Stretching, b: Stretching): Stretching {
  const moreWork = a.memory_kib * a.passes - b.memory_kib * b.passes;
  return (moreWork || a.memory_kib - b.memory_kib || b.lanes - a.lanes) > 0 ? a : b;
}

export const isSameCost = (a: Stretching, b: Stretching): boolean =>
  a.memory_kib === b.memory_kib && a.passes === b.passes && a.lanes === b.lanes;

// `allowTestFleets` lets a load test use a fleet from `fill`, where enrolling 600 million accounts would take three and
// a half days, by arithmetic. It is off because that fleet's seed is public. Turn it on only for such tests. See
// journal/no-way-out-of-a-chip.md and journal/filling-a-fleet.md.
/** Reads the text of `fleet.json`, and throws if it cannot be used. No app may allow test fleets. */
export function parseFleet(text: string, { allowTestFleets = false } = {}): Fleet {
  try {
    // `trim` takes off a byte order mark too.
    const { version, fleet, root, serial = 0, key, test_fleet, ...rest } = JSON.parse(text.trim()) as File;
    const { stretching, least_stretching, pepper, sites, nearest, gateway_roots } = rest;
    if (version !== 4) throw new Error(`it has version ${version}, and this client knows version 4`);
    if (test_fleet && !allowTestFleets) throw new Error("it is a test fleet's, whose secrets are public");
    if (!/^[0-9a-f]{64}$/i.test(fleet)) throw new Error("its id is not 32 bytes");
    if (!/^[0-9a-f]{2432}$/i.test(key)) throw new Error("its key is not 1,216 bytes");
    if (pepper !== null && !/^[0-9a-f]{64}$/i.test(pepper))
      throw new Error("it does not say whether it has a pepper");
    if (![stretching, least_stretching].every(isValidCost))
      throw new Error("its stretching is not a cost that Argon2id allows");
    if (sites.flat().length === 0 && !nearest) throw new Error("it lists no gateway");
    const old = rest.predecessor;
    if (old && (!old.root || old.predecessor || old.fleet.toLowerCase() === fleet.toLowerCase()))
      throw new Error("its predecessor must be another fleet, with a root and no predecessor of its own");
    return {
      id: hexToBytes(fleet),
      root: root ? hexToBytes(root) : undefined,
      serial,
      isTest: Boolean(test_fleet),
      key: hexToBytes(key),
      stretching,
      leastStretching: least_stretching,
      pepper: pepper && pepper.toLowerCase(),
      sites: sites.map((site) => site.map(urlOf)),
      nearest: nearest ? urlOf(nearest) : undefined,
      gatewayRoots: gateway_roots ?? undefined,
      ...(old && { predecessor: parseFleet(JSON.stringify(old), { allowTestFleets }) }),
    };
  } catch (cause) {
    throw new Error("the fleet file cannot be used; ship the one that the fleet's founding wrote", { cause });
  }
}

/** Reads a signed file, and throws unless it is the one `inUse` or a later one of the same fleet. */
export function laterFleet(signed: Uint8Array, inUse: Fleet): Fleet {
  if (!inUse.root) throw new Error("the fleet file in use names no root, so nothing can replace it");
  const { file, signature } = JSON.parse(new TextDecoder().decode(signed)) as {
    file: unknown;
    signature: string;
  };
  const isSigned =
    typeof file === "string" &&
    ed25519.verify(hexToBytes(signature), sha256(join("hushvault v2 fleet file", file)), inUse.root, {
      zip215: false,
    });
  if (!isSigned) throw new Error("this fleet's root did not sign the file");
  const later = parseFleet(file, { allowTestFleets: inUse.isTest });
  // All test fleets have one root, since they have one seed.
  const isOurs = equalBytes(later.id, inUse.id) && later.root && equalBytes(later.root, inUse.root);
  if (!isOurs || later.isTest !== Boolean(inUse.isTest)) throw new Error("the file is another fleet's");
  // Every box can sign for the root, and a broken one must not weaken the records that phones make next.
  const least = inUse.leastStretching;
  if (
    later.pepper !== inUse.pepper ||
    !isSameCost(later.leastStretching, least) ||
    !liesWithin(later.stretching, least, MOST_COST)
  ) {
    throw new Error("the file changes the pepper or leaves the founders' bounds on the cost");
  }
  if (later.serial < inUse.serial) throw new Error("the file is older than the one in use");
  if (later.predecessor) throw new Error("the file names a predecessor, which only the app's own may");
  return inUse.predecessor ? { ...later, predecessor: inUse.predecessor } : later;
}

function urlOf({ url }: { url: string }): string {
  if (!/^https?:$/.test(new URL(url).protocol)) throw new Error(`${url} is not a web address`);
  return new URL(url).origin;
}
