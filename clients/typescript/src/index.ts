export { openStore } from "#platform";
export { BadAccount, type Account } from "./account.js";
export type { Backup } from "./backup/backup.js";
export type { BackupOptions, Grant, Need, SecureStore } from "./backup/options.js";
export type { Done, On, Restored, Setback } from "./backup/results.js";
export { Client } from "./client.js";
export { codeOf } from "./codes.js";
export type { Confirmed } from "./generations.js";
export type { CallOptions, Options } from "./options.js";
export type {
  Active,
  Changed,
  Enrolled,
  Erased,
  Exists,
  Failure,
  Key,
  Obstacle,
  Outcome,
  Wrong,
} from "./outcome.js";
export { isOtherPepper } from "./outcome.js";
export type { Platform } from "./platform/platform.js";
export { parseFleet, type Fleet, type Stretching } from "./protocol/fleet.js";
export type { Field } from "./typing.js";
export { weaknessOf, type Weakness } from "./strength.js";
