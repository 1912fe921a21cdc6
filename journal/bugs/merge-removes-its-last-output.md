# A repeated merge removed its sound output, and then met damage

**How it showed.** An independent review found it by reading, and a test of the store showed it. A start fails to read a young segment, whose input is still there, and so merges again. If a page of that input has gone bad, both copies of its rows were gone from this box.

**Cause.** A merge began by removing any file of its name.

**Fix.** It writes over the file. One name [nearly always](shorter-layout-leaves-a-tail.md) means the same bytes, so a merge that stops has changed nothing.

**Cost.** None. A merge makes one call less.

**Test.** `a_merge_that_meets_damage_leaves_the_file_that_it_had_made_before_a_restart`.
