# Each load machine prepared the lean calls of all of them

**How it showed.** In [the first storm on separate machines](../the-target-at-scale.md), each of 15 load machines took 50 s and 3.6 GB to prepare two million calls, and missed the start.

**Cause.** The count was that of the whole workload. Lean phones had only run on one machine.

**Fix.** It is the count of that machine's part.

**Cost.** None.

**Test.** `a_machine_prepares_only_its_own_part_of_the_calls`.
