# With a predecessor, one fleet's doubts were forgotten

**How it showed.** An independent review found four cases.

1. A change was in doubt, and another device moved the account. The repeat tried the old password in the new fleet, which was the tenth guess.
2. A restarted app in Rust had no `receipt`, though its new key was in force in the old fleet.
3. A deletion that was cancelled between the two fleets counted as `refused`, and had erased the key.
4. A reset that never found its fleet left the earlier one marked as the latest, so `resume` confirmed it.

By reading we found a fifth: a repeat that could not find its fleet was `refused`, though the first call was still in doubt. The new cases found a sixth: Rust checked a new password only after it had found the fleet.

**Cause.** Each session kept its own doubts, and the account asked whichever it faced. Each request of a session also passed for a whole call of the app's.

**Fix.** [One record for the account](../one-record-of-doubts.md), in `driver/account/doubts.rs` and `doubts.ts`.

**Cost.** The first call after a move, with a write in doubt, also asks the old fleet. If that is down, it waits out one deadline, and is refused once.

**Test.** The cases in `clients/cases/doubts.py`.

**Two bugs in the fix.** An independent review found them, and each could erase a key.

- *A call that was dropped after one of its requests had ended* passed for heard, in Rust. Its repeat was a new guess, or heard `no_account` for its own erasure. Now nothing is settled until the whole call ends.
- *A screen that still faced the old fleet* carried the new fleet's receipt there, where it took the old version for its `last`. On the way back it passed for over. Such a screen now looks for the account first, and unnamed writes never count as over when they are carried.

Their tests are in `crates/cli/tests/fleet/successor/doubts.rs`.

It also found two cases that the fix had missed. An enrollment can stop between steps too, and an erasure in the new fleet was repeated in the old one if both were vacant. Each now has a case.
It noted that a typo costs again after a move. That stays: a move makes a new record, as a new key does, and the new fleet cannot recall the old one's tries.
