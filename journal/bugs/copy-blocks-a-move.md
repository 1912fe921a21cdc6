# An abandoned move's copy can block later moves

**Mended for a copy of another version,** which [an identity](../moves-and-rollbacks.md) now ends. One of the present version with another key or pepper still blocks, since an older app may be about to leave for it. The key then stays in the old fleet, and is served there.

**How it shows.** An independent tester cut a move off after its `park`, and rolled the old fleet back past the last change. Every later move was `invalid`. So it is if the tool of 0.2.0 has parked a copy [under a wrong pepper](stale-copy-arrives.md).

**Cause.** A copy gives way only to one of a later version, or of the same version and pepper. A notice ends only copies of earlier versions.

**What can be done.** Each change or reset of the password raises the old record's version, and the move goes through once that has passed the copy's. The error now says so.

| option | why not |
|---|---|
| Let an earlier version replace a later one | A late `park` then evicts the copy for which the old fleet has erased its record. The model loses a key that way, as `LateCopyEvicts`. |
| Let the later ticket win under any pepper | That was built as `ae0ad1f1`, and lost a key. |
| Let a notice end later copies too | On paper, an old notice could be replayed against the only copy. |

**Test.** `a_copy_from_before_a_rollback_of_the_old_fleet_blocks_no_move` now passes. `no_move_leaves_for_a_copy_under_another_pepper` shows the way out.
