# Forgotten counts of calls came back after three days

**How it showed.** An independent review found it by reading. A box that had run for three days could take an account for flooded, or a pass for hostile, for five minutes.

**Cause.** Admission keeps only 18 bits of the second at which it first counted a name. A cell that nothing had overwritten looked new again when that clock came round.

**Fix.** Each shard empties its forgotten cells at its first use after 18 hours, and all its cells after 36.

**Cost.** A pass over at most 32 KiB for each shard, once in 18 hours.

**Not changed.** The review also noted that limits are [per site](../counting-in-one-place.md), and that a token's opens are hostile only from the 45th, where 0.1.0 allowed 12 of each of three kinds. They already rank below people's from the seventh, so we left both.

**Test.** `a_forgotten_count_does_not_return_when_the_clock_comes_round`.
