# When every disk was slow, leaders passed their logs round

**How it showed.** On an overloaded machine, every leader offered its log to another box every 2 s. With syncs of 400 ms on real processes, an idle fleet had 4 to 10 elections in 15 s. A log takes no entries during an offer.

**Cause.** A leader handed its log over once its own sync had taken a second, however long the others' took.

**Fix.** It now does so only once its own disk is a second behind a commit, which a majority's disks have.

**Cost.** A leader whose disk hangs goes one round trip later. One that the majority cannot do without keeps its log, since another leader would wait for the same disk. No format changed.

**Test.** The simulator's `a_leader_keeps_its_log_if_every_disk_is_as_slow_as_its_own`. `a_leader_hands_its_log_over_if_only_its_own_disk_is_slow` guards the other case.

**Review.** An independent review read the fix and found no fault, and the ignored `ailments` test passed. It tried no slow disk on real processes.
