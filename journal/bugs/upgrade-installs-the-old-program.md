# An upgrade could install the old program, and report success

**How it showed.** The copy to one machine failed. All five boxes were reported back, and that one ran the old program.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** The loop of copies ignored failures, and the machine still had the copy from its last install.

**Fix.** The copy is part of each box's command, so a failure stops the upgrade.

**Cost.** The copy runs while the lock on restarts is held.

**Test.** `an_upgrade_that_cannot_copy_the_program_does_not_install_the_last_one`.
