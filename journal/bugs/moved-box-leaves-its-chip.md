# Moving a box left its chip behind

**How it showed.** The runbook said to stop a box and install its chip on the new machine. The old machine kept its copy and its enabled unit, and at its next boot acknowledged commits that the moved chip never heard of.
In an earlier measurement a later reopening lost 20 keys of 30.
An independent review found this bug.

**Cause.** The procedure made two copies of one chip.

**Fix.** A new machine gets a new chip, and an order retires the old one. Shredding the old copy before the new one starts would also do, but only if the old machine can be reached and nobody is interrupted.
With an order, no step that is missed leaves two chips with one seat.

**Cost.** A move needs the custodians, and the new box fetches its disk.

**Test.** `procedures::a_box_is_moved…` run the runbook's own lines, with an old machine that answers and one that does not, and then start the old machine.

**Review.** An independent review read the procedure line by line, and found no step that loses data. Its last line did nothing for a TPM, and now says so.
