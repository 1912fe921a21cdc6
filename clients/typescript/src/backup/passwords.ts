// Setting a password. It is an enrollment or a reset, so it cannot cost a guess.
//
// A write makes a later version than was seen before it. So if the account is found at the very next, that record has
// the write's key. A write that succeeds has also ended every earlier one, since each names the version that it replaces.

import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import { MAY_HOLD, PRESENT } from "../account.js";
import { codeOf } from "../codes.js";
import type { CallOptions } from "../options.js";
import { canNormalise } from "../protocol/spelling.js";
import { weaknessOf } from "../strength.js";
import { checkOf } from "./check.js";
import type { Door, Screen, Sight, Visit } from "./door.js";
import type { Need } from "./options.js";
import { Halt, keyOf, on, type On } from "./results.js";
import { confirmedAt, keeping, type Confirmed } from "./state.js";

export async function setPassword(
  door: Door,
  password: string,
  need: Need,
  mayEnroll: boolean,
  options?: CallOptions,
): Promise<On> {
  const weakness = weaknessOf(password, door.options.leastStrength);
  if (weakness) throw new Halt({ result: "invalid", reason: weakness.reason });
  if (!password.isWellFormed() || !canNormalise(password))
    throw new Halt({
      result: "invalid",
      reason: "this device cannot read the password as Unicode; choose another",
    });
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
    const outcome = await screen.account.resetPassword(keyOf(key), password, visit);
    if (codeOf(outcome) === "other_key") continue;
    if (outcome.result !== "changed") throw await door.failedWrite(outcome, earlier);
    // Of two resets that race, both hear `changed`. Only the one whose record is in force hears it again.
    const present = await screen.account[PRESENT](visit);
    if (!("result" in present) && (await screen.account.resume(screen.receipt, visit)).result === "changed") {
      await finish(door, confirmedAt(key, present, await checkOf(door, password, "folded", visit)));
    } else if (earlier && mayRepeat) {
      // This device's earlier write may have come between. None can now, so one more shows the version.
      // The note stays until then, since the old password is gone even if this call fails.
      visit.state = await door.item.load();
      const next = door.account(visit);
      return reset(door, password, next, visit, await door.look(next.account, visit), false);
    } else {
      await finish(door, confirmedAt(key, { fleet: before.fleet, version: before.version + 1 }, null));
    }
    return on(key, before.guessesLeft);
  }
  // The record is another device's, so no password of this one's can still arrive.
  await door.item.update(() => ({ confirmed: null, unfinished: earlier === "erasure" ? earlier : null }));
  throw new Halt("no_key");
}

const begin = (door: Door, key: string) =>
  door.item.update((it) => ({ ...keeping(it, key), unfinished: "password" }));

const finish = (door: Door, confirmed: Confirmed) =>
  door.item.update((it) => ({ ...keeping(it, confirmed.key), confirmed, unfinished: null }));
