# A rotation waited for recent typos to age

**How it showed.** An independent review made 26,000 wrong guesses through one box, and `rotate` then took 19 minutes. After 12,000 it took 26 s. At peak [on many machines](../the-target-at-scale.md) it had not returned after 200 s.

**Cause.** A lane with more than `MAX_RESTATED_ROWS` rows and charges is not written again at the switch. So its old blocks stayed until both generations of charges had ended, after ten minutes each.

**Fix.** While such a lane needs a block of the old epoch, its generations end after one minute. So it holds a rotation up for two minutes at most. After 150,000 wrong guesses on three boxes, `rotate` took 64 s, and without the fix it had not returned after 240. That is one run each.
We did not raise the limit: a full lane has 1.8 million charges, and every box's vault thread would sort and write them in the same entry.

A rotation that lasts two days, for any reason, now raises the alert `RotationStalled`.

**Cost.** In those two minutes, a typo is refunded to the fleet's allowance only if the right password follows within a minute. No account's count is touched.

**Test.** `after_a_switch_a_lane_drops_its_charges_early_only_if_they_are_too_many_to_write_again`.
