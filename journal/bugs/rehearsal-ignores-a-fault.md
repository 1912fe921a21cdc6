# The rehearsal ignored faults on links

**How it showed.** By reading. The run passed with no fault applied.

**Cause.** An unknown target hit no machine.

**Fix.** It refuses such a target, an empty site and an unknown field.

**Test.** `the_rehearsal_refuses_a_fault_that_it_would_not_apply`.
