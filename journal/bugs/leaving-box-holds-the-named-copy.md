# A box that was losing its seat held the only named copy

**How it showed.** In the simulator (seed 21 of the resizings from three boxes), the power failed while a seat was being removed, and one order did not reopen the vault. It was never released.

**Cause.** Log 0 must take each step last. But its leader asked whether the others were ahead at the start of a tick, and then learned of a new step and took it within that tick.
The leaving box alone had the last entry of log 2, so the order named its copy. Log 0 opened first, and ended that box's links before it had passed the copy on.

**Fix.** Log 0 may take only that step, by its number, which the others had ended when the tick began.

**Cost.** The vault stayed closed. The run showed no loss.

**Test.** `log_0_takes_each_step_after_all_the_others` watches 72 steps. Without the fix, log 0 goes first in about one of 16.
