# An order retired a chip while a restart counted on it

**How it showed.** An independent tester submitted `new-chip` while the command of `fleet restart` was still copying a program. The command then stopped its box, and a vault of three boxes closed.

**Cause.** Each tool counted on the box that the other was taking away. Only restarts took the lock.

**Fix.** `order submit` takes the same lock for `new-chip`, `seats` and `releases`. It first let go at the commit, and the next tester closed the vault again: a box on a retired release stays ready until its TPM follows. So it keeps the lock until then.

**Cost.** Such an order waits up to a minute for a restart, and then asks to be submitted later. After a theft, stop the restart first. The lock has no login, so whoever reaches most admin ports can hold the tool up.

**Test.** `no_chip_is_retired_while_a_restart_runs_its_command` and `no_box_is_restarted_while_a_slow_tpm_has_yet_to_retire_its_release`.
