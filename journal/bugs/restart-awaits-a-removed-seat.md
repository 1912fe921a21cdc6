# `fleet restart` waited for a seat that had been removed

**How it showed.** An independent tester let a pending order remove a seat during a run. The tool restarted that machine, waited out its patience, and left the later seats on the old release.

**Cause.** It listed the seats only once.

**Fix.** It passes over a seat that is vacant before its command, or becomes so afterwards.

**Cost.** None.

**Test.** `a_restart_passes_over_a_seat_that_has_been_removed`.
