// When a try that was refused for a receipt counts as the person's warning, if the app never acknowledges it.
//
// Not as the call returns: an app that died before it showed the refusal would next spend a guess unwarned. So the store
// changes only once the app has outlived the refusal: the platform says so, or the app turns to that name again.

import type { Obstacle, Outcome } from "./outcome.js";
import type { Platform } from "./platform/platform.js";

const WARNINGS: Obstacle[] = ["earlier_change", "own_change", "maybe_changed", "overtaken"];

/** For each account's name, what confirms this process's latest warning. */
const unconfirmed = new Map<string, () => void>();

/** Whether it tells the person, in place of a try, that the password may be another now. */
export const warns = (outcome: Outcome): boolean =>
  outcome.result === "refused" && WARNINGS.includes(outcome.obstacle);

export function warn(name: string, platform: Platform, confirm: () => void): void {
  confirmWarning(name);
  unconfirmed.set(name, confirm);
  platform.whenShown(() => unconfirmed.get(name) === confirm && confirmWarning(name));
}

export function confirmWarning(name: string): void {
  const confirm = unconfirmed.get(name);
  unconfirmed.delete(name);
  confirm?.();
}
