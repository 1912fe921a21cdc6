// What a call can come to. docs/apps.md says what to tell the person for each.

export type Enrolled = { result: "enrolled" };
export type Exists = { result: "exists" };
export type Key = { result: "key"; key: Uint8Array; guessesLeft: number };
export type Changed = { result: "changed" };
export type Erased = { result: "erased" };
export type Wrong = { result: "wrong"; guessesLeft: number };
export type Active = { result: "active"; guessesLeft: number };

/** What any call can come to. Only after `unknown` may something have been counted or stored. */
export type Failure =
  | { result: "locked" | "no_account" | "unknown" }
  | { result: "refused" | "denied" | "invalid"; reason: string };
