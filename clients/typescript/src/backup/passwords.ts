// Setting a password. It is an enrollment or a reset, so it cannot cost a guess.
//
// A write makes a later version than was seen before it. So if the account is found at the very next, that record has
// the write's key. A write that succeeds has also ended every earlier one, since each names the version that it replaces.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { KEEP_TO, MAY_HOLD, PRESENT, type Present } from "../account.js";
import { codeOf } from "../codes.js";
import type { CallOptions } from "../options.js";
import { canNormalise } from "../protocol/spelling.js";
import { weaknessOf } from "../strength.js";
import { checkOf } from "./check.js";
import type { Door, Screen, Sight, Visit } from "./door.js";
import type { Need } from "./options.js";
import { Halt, keyOf, on, setbackIn, type On } from "./results.js";
import { confirmedAt, confirming, covers, keeping, type Confirmed } from "./state.js";

function checkNew(door: Door, password: string): void {
  const weakness = weaknessOf(password, door.options.leastStrength);
  if (weakness) throw new Halt({ result: "invalid", reason: weakness.reason });
  if (!password.isWellFormed() || !canNormalise(password))
    throw new Halt({
      result: "invalid",
      reason: "this device cannot read the password as Unicode; choose another",
    });
}

export async function startOver(door: Door, password: string, options?: CallOptions): Promise<On> {
  checkNew(door, password);
  const { given_up, generation } = await door.item.load();
  const [meant, unseen] = [given_up ?? door.seen, { generation, version: null }];
  await door.item.update(() => ({ given_up: meant ?? unseen }));
  try {
    return await setPassword(door, password, {}, true, options);
  } catch (error) {
    const [{ code }, now] = [setbackIn(error), door.seen ?? unseen];
    if (!["locked", "no_key", "too_many_changes"].includes(code) || options?.signal?.aborted) throw error;
    await door.item.update(() => ({ given_up: now }));
    if (code === "no_key" && meant && !covers(meant, now)) throw new Halt("newer_backup");
    if (options?.signal?.aborted) throw error;
    return setPassword(door, password, { startOver: now.generation }, true, options);
  }
}

export async function setPassword(
  door: Door,
  password: string,
  need: Need,
  mayEnroll: boolean,
  options?: CallOptions,
): Promise<On> {
  checkNew(door, password);
  const visit = await door.visit(need, options);
  const { account, sight: before } = await door.openTheScreen(visit);
  // An account makes one such write, since a repeat would hear the result of the first.
  const screen = door.screen!;
  door.screen = undefined;
  if (before.guessesLeft !== undefined || !mayEnroll) return reset(door, password, screen, visit, before);
  const key = bytesToHex(randomBytes(32));
  await begin(door, key);
  const outcome = await account.enroll(password, keyOf(key), visit);
  // Another device was first, or an enrollment that this one made before it was killed.
  if (outcome.result === "exists") {
    const next = door.account(visit);
    return reset(door, password, next, visit, await door.look(next.account, visit));
  }
  if (outcome.result !== "enrolled") throw await door.failedWrite(outcome, visit.state.unfinished);
  // It went to the file's own fleet, even if the predecessor had answered for the name.
  const fleet = bytesToHex(door.edition().fleet.id);
  const version = fleet === before.fleet ? before.version + 1 : 1;
  // Only a check needs the record's mark, since the key has one of its own.
  const now = door.options.passwordCheck && (await account[PRESENT](visit));
  const isOwn = now && "version" in now && now.version === version && account[MAY_HOLD](now, keyOf(key));
  await finish(
    door,
    confirmedAt(key, isOwn ? now : { fleet, version }, await checkOf(door, password, "folded", visit)),
  );
  return on(key, outcome.guessesLeft);
}

/** A reset with another key costs nothing, so it tries each that this device has held. */
async function reset(
  door: Door,
  password: string,
  first: Screen,
  visit: Visit,
  before: Sight,
  mayRepeat = true,
): Promise<On> {
  if (before.guessesLeft === undefined) throw new Halt("no_backup");
  const { keys, unfinished: earlier } = visit.state;
  for (const [at, key] of keys.entries()) {
    if (at === 0) await begin(door, key);
    const screen = at === 0 ? first : door.account(visit);
    screen.account[KEEP_TO](before);
    const outcome = await screen.account.resetPassword(keyOf(key), password, visit);
    if (codeOf(outcome) === "other_key") continue;
    if (outcome.result !== "changed" && codeOf(outcome) !== "overtaken")
      throw await door.failedWrite(outcome, earlier);
    // From here on a failure leaves the note, since the old password may be gone.
    const [made, check] = await Promise.all([
      madeBy(screen, visit),
      checkOf(door, password, "folded", visit),
    ]);
    if (made && !(made instanceof Halt)) {
      await finish(door, confirmedAt(key, made, check));
      return on(key, before.guessesLeft);
    }
    // This device's earlier write may have come between. None can now.
    if (earlier && mayRepeat) {
      visit.state = await door.item.load();
      const next = door.account(visit);
      return reset(door, password, next, visit, await door.look(next.account, visit), false);
    }
    if (!made) await door.item.update(() => ({ unfinished: earlier }));
    throw made ?? new Halt("overtaken_password");
  }
  // The record is another device's, so no password of this one's can still arrive.
  await door.item.update(() => ({ confirmed: null, unfinished: earlier === "erasure" ? earlier : null }));
  throw new Halt("no_key");
}

/**
 * The record in force, if the screen's reset made it. Of two that race, both may hear `changed`, but only the one that
 * is stored hears it again.
 */
async function madeBy({ account, receipt }: Screen, visit: Visit): Promise<Present | Halt | undefined> {
  if (!receipt) return undefined;
  const present = await account[PRESENT](visit);
  if ("result" in present) return new Halt(present);
  const outcome = await account.resume(receipt, visit);
  if (outcome.result === "changed" || codeOf(outcome) === "own_change") return present;
  return codeOf(outcome) === "overtaken" ? undefined : new Halt(outcome);
}

const begin = (door: Door, key: string) =>
  door.item.update((it) => ({ ...keeping(it, key), unfinished: "password" }));

const finish = (door: Door, confirmed: Confirmed) =>
  door.item.update((it) => ({ ...confirming(it, confirmed), unfinished: null }));
