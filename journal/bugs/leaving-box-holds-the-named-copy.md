# A box that was losing its seat held the only named copy

**How it showed.** In the simulator (seed 21 of the resizings from three boxes), the power failed while a seat was being removed, and one order did not reopen the vault. It was never released.

**Cause.** Log 0 must take each step last. But its leader asked whether the others were ahead at the start of a tick, and then learned of a new step and took it within that tick.
The leaving box alone had the last entry of log 2, so the order named its copy. Log 0 opened first, and ended that box's links before it had passed the copy on.

**Fix.** Log 0 may step only if it was in a step when the tick began. A new leader that applies one step's end and the next one's beginning in a single tick could still go first.

**Cost.** The vault stayed closed. The run showed no loss.

**Test.** `fleets_change_their_seats_under_faults_and_no_old_fleet_reopens`, whenever a seed takes that course.
