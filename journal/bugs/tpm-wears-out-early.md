# The last write wore a TPM out in nine and a half years

**How it showed.** With ten starts a day, ten years took 524,068 writes, and a TPM bears 500,000.

**Cause.** [The last write](tpm-rollback-gives-guesses.md) made a start cost up to seven writes in place of six: itself, the increment that makes it worthless, and an advance for each log's first snapshot.

**Fix.** A box that joins syncs nothing until two logs have their snapshots, so those two share one advance. No timer ends that wait, so six is again the most, and ten years take 487,538. The floor's rules are as they were, and so are the 25 minutes.
A box does not wait in a reopening, where a log may have no leader until this box has synced its copy. A reopening's advances are counted apart.

Nothing else would do. A TPM must change twice in each life of a box, from exact and back. The first increment cannot serve as an advance, since an earlier start may have left a file with the next count.
Advancing at the very bound would save 15,453 writes of the 24,069.

A link that keeps forcing snapshots can still wear a TPM. The alert `TpmWearingFast` now tells of it.

**Cost.** A box that hears only one log's leader gets no seat in that log until it hears a second. It could serve nobody either way. We did not measure a start's time.

**Test.** `ten_years_take_fewer_than_500_000_writes`, with the limit and the ten starts that it always had. Its sum now takes the advances of a start from the kernel's constant,
and `on_a_tpm_the_logs_of_a_box_that_joins_begin_in_four_syncs_however_far_apart_they_come` holds the kernel to that.
