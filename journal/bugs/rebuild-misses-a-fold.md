# A rebuilt box missed a fold

**How it showed.** Once [merges were paced](../pacing-the-store.md), a wiped box ended with another old segment than its peers had. Its answers were right, but their pages could not mend that file.

**Cause.** A box that rebuilds merges its own changes over nothing, which used up their fold. If it then took the old segment from a peer that had yet to fold, it kept that until the next fold, with any erased records in it.

**A first fix failed.** A lender hurried its fold, and offered the partition only afterwards, or after 8 s. The bug recurred on a loaded machine. That could never be enough: a fold can outlast any wait, or fall due while the file is on its way.
We then mistook the recurrence for a race in the test, and ee91fe98 let it accept the unfolded segment. An independent review caught that.

**Fix.** The box itself remembers a fold that found the older segments missing or damaged, and makes it once they are there. It gets the very file that its peers have. The lender's wait is gone.
A restart forgets the fold if its block is no longer replayed. The files then differ until the next fold, but [a purge](../purging.md) blanks the erased records all the same.

**Cost.** One more merge for each such partition, and one more young segment until then.

**Test.** `a_box_that_fetches_segments_from_before_a_fold_ends_with_the_same_files_as_its_peers`. `a_rebuild_survives_an_interruption_and_damage_at_its_source` has its demand back.
