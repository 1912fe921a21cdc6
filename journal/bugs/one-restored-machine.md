# One restored machine gave ten more guesses

**How it showed.** Two boxes of five missed a lockout. A third came back from an old image of its files, and the two that knew better were out of reach. `reopen` succeeded, and the account had ten guesses again.
So it did when the third was installed anew, with its chip's file as the factory made it.
An independent review found this bug.

**Cause.** The shipped unit kept the chip and the disk in one folder, so one image held both. And a blank chip joined with marks of zero, which it took for exact.

**Fix.** The chip now lies in `/var/lib/hushvault-chip`, a volume of its own. `deploy/install` refuses a machine without it, and a release refuses a stand-in that shares a file system with the disk or with `/`.
A stand-in that joins a fleet which has opened starts with lost marks, and has no say in a reopening until it has served. A blank copy now rarely [joins at all](stand-in-is-not-sealed.md).
On TPMs [the last write](tpm-rollback-gives-guesses.md) closes the case. Whoever puts the chip's own file back [still succeeds](restored-stand-in.md), as does a snapshot of all of a machine's volumes.

**Cost.** Every machine needs one more volume. The welcome between boxes has one more field. A new stand-in counts in a reopening only once it has been ready.

**Test.** `a_release_keeps_a_stand_in_apart_from_the_disk_the_system_and_its_key`, `a_chip_that_joins_late_has_lost_its_marks_until_it_regains_them`, and a check of the real program in `.ci/release`.

**Review.** An independent review read the change. A founder that was kept out of every opening cannot know that the fleet has opened, so a blank copy that [it welcomes](stand-in-is-not-sealed.md) still takes its marks for exact.
