// The two calls that try a password, and so can cost a guess.

import { bytesToHex } from "@noble/hashes/utils.js";
import { GOT_ITS_KEY_AT, KEEP_TO, PARKED, PRESENT, SPELLING, type Present } from "../account.js";
import type { CallOptions } from "../options.js";
import { dependsOnTheKeyboard } from "../strength.js";
import { checkOf } from "./check.js";
import type { Door, Sight, Visit } from "./door.js";
import { Halt, on, setbackIn, type On } from "./results.js";
import { confirmedAt, confirming, mayBe, withNoRecord, type State } from "./state.js";

/** For this long a restore goes on from the last look, with its credentials. They are meant to last ten minutes. */
const READY_FOR_MS = 120_000;

export async function restore(door: Door, password: string, options?: CallOptions): Promise<On> {
  await mindTheKeyboard(door, password);
  const ready = door.screen?.ready;
  if (ready && Math.abs(Date.now() - ready.since) < READY_FOR_MS) {
    mayTry(await door.item.load());
    try {
      return await recoverAndMove(door, password, ready.sight, options);
    } catch (error) {
      const { code, guessesLeft } = setbackIn(error);
      // The credentials or the generation may be out of date. The same try again is no second guess.
      if (!["credentials", "bad_pass", "locked"].includes(code) || guessesLeft !== undefined) throw error;
    }
  }
  return recoverAndMove(door, password, (await beginATry(door, options)).sight, options);
}

async function recoverAndMove(
  door: Door,
  password: string,
  sight: Sight,
  options?: CallOptions,
): Promise<On> {
  const { account } = door.screen!;
  const result = await recover(door, password, sight, options);
  door.screen = undefined;
  if (sight.fleet === bytesToHex(door.edition().fleet.id)) return result;
  // A move tries the password again, which would be a wrong guess if another device has changed it.
  account[KEEP_TO](sight);
  // The key is safe in either fleet, and a later call goes on with a move that fails.
  await account.moveToSuccessor(password, options);
  if (account[PARKED]) {
    const copy = bytesToHex(account[PARKED]);
    await door.item
      .update(({ confirmed: it }) => (it && mayBe(it, sight) ? { confirmed: { ...it, copy } } : {}))
      .catch(setbackIn);
  }
  return result;
}

export async function turnOff(door: Door, password: string, options?: CallOptions): Promise<void> {
  await mindTheKeyboard(door, password);
  const { visit, sight } = await beginATry(door, options);
  door.screen!.ready = undefined;
  if (sight.guessesLeft !== undefined) {
    await door.item.update(() => ({ unfinished: "erasure" }));
    const outcome = await door.screen!.account.erase(password, options);
    if (outcome.result !== "erased" && outcome.result !== "no_account")
      throw await door.failedWrite(outcome, visit.state.unfinished);
  }
  await door.item.update((it) => ({ ...withNoRecord(it), confirmed: null, warned: false }));
  door.screen = undefined;
}

/** Only release 0.3.0 and earlier could set such a password. So it is refused once, and then tried as it is. */
async function mindTheKeyboard({ item }: Door, password: string): Promise<void> {
  if (!dependsOnTheKeyboard(password) || (await item.load()).warned) return;
  await item.update(() => ({ warned: true }));
  throw new Halt("check_keyboard");
}

async function beginATry(door: Door, options?: CallOptions): Promise<{ visit: Visit; sight: Sight }> {
  const visit = await door.visit({}, options);
  mayTry(visit.state);
  return { visit, sight: (await door.openTheScreen(visit)).sight };
}

function mayTry({ unfinished }: State): void {
  if (unfinished === "password") throw new Halt("unfinished_password");
}

/** If the key comes from the version that was seen before, then either that record gave it, or that is gone for good. */
async function recover(door: Door, password: string, before: Present, options?: CallOptions): Promise<On> {
  const screen = door.screen!;
  const outcome = await screen.account.recover(password, options);
  if (outcome.result !== "wrong" || outcome.guessesLeft === 0) screen.ready = undefined;
  if (outcome.result !== "key") throw new Halt(outcome);
  // A move has ended since that look, so the key may be the new fleet's.
  if (before.fleet !== bytesToHex(door.edition().fleet.id) && !screen.account[GOT_ITS_KEY_AT](before)) {
    const now = await screen.account[PRESENT](options);
    if (!("result" in now) && screen.account[GOT_ITS_KEY_AT](now)) before = now;
  }
  const [key, check] = [
    bytesToHex(outcome.key),
    await checkOf(door, password, screen.account[SPELLING], options),
  ];
  const confirmed = confirmedAt(key, before, screen.account[GOT_ITS_KEY_AT](before) ? check : null);
  await door.item.update((it) => confirming(it, confirmed));
  return on(key, outcome.guessesLeft);
}
