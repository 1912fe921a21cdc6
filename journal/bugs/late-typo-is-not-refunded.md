# A typo is refunded to the allowance only for minutes

**Open.** An independent review found this bug.

**How it shows.** If the right password comes over 10 to 20 minutes after a typo, or about one at peak, the typo stays charged to the fleet's allowance. Release 0.1.0 had no such limit. The account's own count is not affected.

**Cause.** [Lanes keep their charges for two generations](../carried-heads.md), which bounds their memory.

**What failed.** The commit "Try keeping every charge, as 0.1.0 did" ended no generation. The typo was refunded. But charges are rebuilt from blocks, so one guess that nobody refunds then keeps every later block for good, as `a_quiet_lane_drops_its_charges_in_the_end` showed. Memory would grow with every hostile guess too.

**What is left.** A bit in each tally could say that it is not yet refunded. Every refund would have to clear that at home first, or a host could have one typo refunded twice. We did not build that. The refills are sized for a peak at which no typo is refunded.

We looked again, and built nothing. Any refund that happens once must be remembered for as long as it can be asked for, so it needs that bit, and with it a new ruling and a further commit at home for every typo.
It would gain little. While wrong guesses are slower than the refills, those have given a charge back within minutes, and a lane stays within 1% of full, as `peaks_guesses_and_a_flood…` shows with no refund at all. The late refund matters only while the allowance is being drained.

**Test.** `a_typo_is_refunded_however_late_the_right_password_comes`, which is expected to fail.
