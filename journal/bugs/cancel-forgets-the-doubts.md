# A cancel that lost one result forgot the other doubts

**How it showed.** An independent tester of the clients found it, in Kotlin. A typo ended as `Unknown`, and a `replaceKey` was then cancelled just as it ended. The same typo again was a second guess, although the app had had no write acknowledged.

**Cause.** An acknowledged write clears all attempts in doubt. When its outcome was lost, only its own was put back.

**Fix.** All are put back, and so is the version of a `NotYet`.

**Cost.** With a watch, those attempts stay in memory until the next call.

**Test.** `a_write_whose_outcome_never_reached_the_app_leaves_the_other_doubts_as_they_were` in `crates/client/tests/virtual_time/repeats.rs`.
