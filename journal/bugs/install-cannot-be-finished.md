# An install that was cut short, or repeated for a new chip, left no working box

**How it showed.** Killed just after it had placed the chip, `install` refused to run again. The founding's advice for that left a box that never started. Where a chip was gone but its box still ran, `provision` succeeded, and the old process kept the seat's address.
Where the chip's key was lost, or the chip had been shredded but not removed, `provision` was refused, and nothing said how to go on.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** `install` took any chip for a finished install, and no chip for a new machine.

**Fix.** It notes the hash of the chip that it was given, renames the chip into place, and finishes when it is given the same one again. It refuses while a box runs, and stops one that keeps restarting before it changes the key. The runbook has the lines that give up a chip.

**Cost.** One small file on the chip's volume.

**Test.** `an_install_that_was_cut_short_is_finished_by_running_it_again`, `no_chip_is_installed_beneath_a_box_that_still_runs_on_its_old_one`, `a_machine_gives_up_its_chip_for_a_new_one_but_not_while_the_vault_is_closed`.

**Review.** An independent review read the script for a stop after each line, and found none that loses a chip or its key. Once the chip is in place, a second run keeps the first run's program and config.
