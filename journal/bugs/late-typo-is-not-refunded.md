# A typo is refunded to the allowance only for minutes

**Open.** An independent review found this bug.

**How it shows.** If the right password comes over 10 to 20 minutes after a typo, or about one at peak, the typo stays charged to the fleet's allowance. Release 0.1.0 had no such limit. The account's own count is not affected.

**Cause.** [Lanes keep their charges for two generations](../carried-heads.md), which bounds their memory.

**What is left.** No fix has been tried. The refills are sized for a peak at which no typo is refunded.

**Test.** `a_typo_is_refunded_however_late_the_right_password_comes`, which is expected to fail.
