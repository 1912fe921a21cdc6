# With a predecessor, one fleet's doubts were forgotten

**How it showed.** An independent review found four cases.

1. A change was in doubt, and another device moved the account. The repeat tried the old password in the new fleet, which was the tenth guess.
2. A restarted app in Rust had no `receipt`, though its new key was in force in the old fleet.
3. A deletion that was cancelled between the two fleets counted as `refused`, and had erased the key.
4. A reset that never found its fleet left the earlier one marked as the latest, so `resume` confirmed it.

By reading we found a fifth: a repeat that could not find its fleet was `refused`, though the first call was still in doubt.

**Cause.** Each session kept its own doubts, and the account asked whichever it faced. Each request of a session also passed for a whole call of the app's.

**Fix.** [One record for the account](../one-record-of-doubts.md), in `driver/account/doubts.rs` and `doubts.ts`.

**Cost.** The first call after a move, with a write in doubt, also asks the old fleet. If that is down, it waits out one deadline, and is refused once.

**Test.** The cases in `clients/cases/doubts.py`.
