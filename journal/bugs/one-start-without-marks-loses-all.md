# One start without `chip.marks` destroyed a vault on TPMs

**How it showed.** A majority started once with that file mislaid. With every true file back in place, the vault stayed closed for good.
An independent review found this bug.

**Cause.** Every start incremented the TPM's counter, which made the true file worthless, though the box acknowledged nothing.

**Fix.** A start now increments only before its marks first rise, or before its first advance. Until then the files and the last write keep their worth. A join must still move the counter at once,
so the TPM keeps the blank chip's count, and a start that finds the counter there finishes the join.

**Cost.** A start's first acknowledgement waits for one more TPM write. A start that acknowledges nothing now writes nothing.

**Test.** `a_start_without_the_file_of_marks_leaves_the_true_file_its_worth` and `after_a_last_write_no_file_and_no_idle_start_changes_the_marks`.

**Review.** An independent review read each step of a start for a moment at which a power cut loses the marks, and found none.
