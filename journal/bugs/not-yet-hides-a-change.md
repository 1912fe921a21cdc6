# A write that might yet arrive hid an earlier one from `resume`

**How it showed.** An independent tester of the clients found it, in TypeScript and Kotlin, with lost packets and a restart. A change took effect unheard, and a later reset was lost on its way. `resume` said `NotYet`, and so that the old password held.
If another device had overtaken the change instead, the app offered it again, as the guide says, and that cost a guess.

**Cause.** `resume` stopped at the newest entry that was alive, and took the present version for the one whose password holds.

**Fix.** It recalls every entry. If an earlier one took effect, it says `Unknown`, for `EarlierChange` ([now with news of which](partly-done-hides-the-password.md)), and keeps the live one. If the receipt cannot say which write was the latest, a dead one behind a live one stays in it, and the next try is refused once, as overtaken.
News of any write now leaves the newer entries alone, as that of a reset did: a new key too may have been sent once more under the version that it made.

**Cost.** A `NotYet` waits for one commit for each entry, ten at most.

**Test.** `a_write_that_may_yet_arrive_does_not_hide_an_earlier_one_that_has` and the next in `crates/client/tests/virtual_time/repeats.rs`, and their twins in TypeScript.

`hearing_of_a_reset_leaves_a_change_of_the_version_that_it_made_in_doubt` and its twin had this very `NotYet` in their setup. Their `resume` now gets no answer, and what they demand after it is unchanged.
