# The last write wore a TPM out in nine and a half years

**How it showed.** With ten starts a day, ten years took 524,068 writes, and a TPM bears 500,000.

**Cause.** [The last write](tpm-rollback-gives-guesses.md) made a start cost up to seven writes in place of six: itself, the increment that makes it worthless, and an advance for each log's first snapshot.

**Fix.** A box that joins syncs nothing until two logs have their snapshots, so those two share one advance. No timer ends that wait, so a start that fetches each snapshot once takes six at most, and ten years take 491,191. The floor's rules are as they were, and so are the 25 minutes.
A box does not wait in a reopening, where a log may have no leader until this box has synced its copy. That start can still take seven.

Nothing else would do. A TPM must change twice in each life of a box, from exact and back. The first increment cannot serve as an advance, since an earlier start may have left a file with the next count.
Advancing at the very bound would save 15,453 writes of the 24,069.

The alert `TpmWearingFast` is new. A link that kept forcing snapshots still wore a TPM, which [was mended later](forced-snapshots-wear-a-tpm.md).

**Cost.** A box that hears only one log's leader gets no seat in that log until it hears a second. It could serve nobody either way. We did not measure a start's time.

**Test.** `ten_years_take_fewer_than_500_000_writes`, with the old limit and ten starts. Its sum takes the advances of a start from the kernel's constant,
and `on_a_tpm_the_logs_of_a_box_that_joins_begin_in_four_syncs_however_far_apart_they_come` holds the kernel to that.

**Review.** An independent review found the new sum less strict than the old in two ways. It spared an advance in the start that ends in a reopening, which the kernel does not. It now counts that.
And by reading, a log that waits long under load needs a second snapshot, so five advances remained possible, until [a second snapshot ceased to take one](forced-snapshots-wear-a-tpm.md).
On software TPMs, 20 starts of an idle fleet took 3 to 6 writes, and nine under load, with up to 600 ms for a command, took 4 or 6. A start with a reopening took 8 to 10, of the 14 that are counted.
By reading, the wait closes no vault: votes in the other logs do not wait for the sync, and a box that joins has no seat to withhold. The journal's renewal takes no advance.
