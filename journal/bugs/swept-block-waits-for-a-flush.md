# A quiet box kept a swept block until its next flush

**How it showed.** `an_erased_record_leaves_every_file_once_the_fleet_has_swept` failed in CI at `93cd98a2`, on software TPMs. It then failed in one run of four on stand-ins. Log 2 stood at entry 1,331, and its block of entries 2 to 178 stayed for the 90 s that the test waits.

**Cause.** A block is kept while a restart would need it, and a restart begins at the last flush. That was at entry 1,135, less than a window of 1,040 entries past the block. The log then fell quiet, and its next flush was five minutes off. So the stated two days held, and the test's wait did not.

**Fix.** A box flushes when that would free its oldest block.
The test's set-up had a gap as well, which was found by reading. It ended the hurried sweeps when the one log with a row had shed it, though another log can be a hundred entries behind. It now waits for all five. The test's demand and its wait are unchanged.

**Cost.** At most one more flush for each block, and none under load.

**Test.** `a_log_that_falls_quiet_flushes_once_to_let_go_of_a_block_that_has_left_the_window`.
