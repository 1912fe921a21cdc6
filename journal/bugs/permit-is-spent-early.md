# The standing permit is spent though the vault never closed

**Open.** An independent test found this bug.

**How it shows.** Of three boxes on TPMs, one is paused for 6 s while another restarts. Two keep their votes, and yet the permit is used. After three such faults, the first real closing waits for custodians.

**Cause.** `Vault::draft` takes the vault for closed by the boxes that it hears, and hardly waits for a silent voter.

**What is left.** No fix has been tried. A longer wait would spare the permit, and delay each reopening beside a dead box.

**Test.** `a_voter_that_is_silent_for_six_seconds_beside_a_restart_costs_no_use_of_the_permit`, which is expected to fail.
