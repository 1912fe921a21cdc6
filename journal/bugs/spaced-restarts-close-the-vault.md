# Restarts that never overlapped closed the vault

**How it showed.** Five boxes had sound disks, slowed to stand for 100 million records. Three were restarted, 15 s apart, each for under a second. None got its vote back.

**Cause.** A dead incarnation kept its seat until its successor had read the whole disk. By then no majority was left to make the swap.

**Fix.** A box takes its seat once it is [present](../presence.md).

**Cost.** It is whole later, since it reads at leisure.

**Test.** `spaced_restarts_of_every_box_within_one_reading_leave_the_vault_open`.
