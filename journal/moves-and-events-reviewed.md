# Moves, events, scopes and generations, reviewed

An independent review read the code, followed the docs, and attacked up to three local fleets of five boxes.

**Found.** [A wrong root lost the key](bugs/wrong-root-loses-the-key.md). [A narrow token evicted a parked copy](bugs/parked-copy-is-evicted.md). [A stranger reset a count](bugs/stranger-resets-a-count.md).
[A sign-in ended a name](bugs/sign-in-sends-a-name-nowhere.md). [A deletion missed one](bugs/deletion-misses-a-name-between-fleets.md). [A recovery hid](bugs/recovery-hides-behind-an-earlier-one.md). The model has neither scopes nor names with no record, and four of the six lay there.

| also tried | result |
|---|---|
| A chain of three fleets, and a move back | The key and the count went along. The move back was `invalid`, and lost nothing. |
| A move against a change of password, 12 times | The new password worked, with ten guesses. |
| Two passwords that 0.1.0 set, which fold to other text, with tokens from its example service | They moved to a new pepper at no guess. |
| Tokens from 0.1.0's `hushvault token` | Denied, since they are [undated](bugs/undated-tokens.md). |
| 20 readers, one of them stopped, and 500 half-sent questions | 1,500 enrollments took 1.05 s, against 1.00 s, in one run each. After a box was killed, every reader had the same events. |
| Bad cursors, scopes, generations, fleet files and questions | Each got an error, and no box stopped. |

**Left as it is.**

- An app that skips a fleet hears `no_account` for whoever has not moved, and can enroll the same password with ten guesses. That is [a limit](bugs/a-fleet-that-is-left-out.md).
- With two fleets, an enrollment outside its scope may hear `exists` or `no_account`, and not `denied`.
- A file that names the wrong successor is told that the name was taken.

**Not tried.** What the size or timing of a page tells a host was only read, and not measured.
