# The standing permit was spent though the vault never closed

An independent test found this bug.

**How it shows.** Of three boxes on TPMs, one is paused for 6 s while another restarts. Two keep their votes, and yet the permit is used. After three such faults, the first real closing waits for custodians.

**Cause.** `Vault::draft` takes the vault for closed by the boxes that it hears, and hardly waits for a silent voter.

**Fix.** While the silent boxes could still make a majority with those that have their votes, a box waits 20 s before it uses the permit. If a majority has restarted, it does not wait. A longer pause still costs a use: it looks like a death.

**Cost.** If restarts and deaths only together close the vault, it reopens up to 20 s later.

**Test.** `a_voter_that_is_silent_for_six_seconds_beside_a_restart_costs_no_use_of_the_permit`.
