# A cancelled write that had followed a move lost its receipt

**How it showed.** An independent tester found it in Kotlin and Swift. A write went to the old fleet, found the account gone, and was made anew in the successor. It was cancelled there, and took effect. `resume` then said `overtaken`, and after a reset the old password cost a guess.

**Cause.** A cancel brings back all that its call had settled, and did so in both fleets. The old fleet's dead receipt then stood before the live one. TypeScript's cancelled calls end with a result, and bring nothing back.

**Fix.** Before a call goes on in one fleet, what it has settled in the other is made final.

**Cost.** None.

**Test.** The case `a_write_that_is_cancelled_after_it_has_followed_a_move_keeps_its_receipt`.
