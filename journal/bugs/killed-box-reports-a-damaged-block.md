# A killed box reports a damaged block

**Open.**

**How it showed.** In [the runs on many machines](../the-target-at-scale.md#what-else-went-wrong), most killed boxes logged a damaged block at their start. Nothing had touched their disks.

**Cause.** Not known. A box says the same when its newest blocks make no whole ledger. Those fleets came from `fill`.

**Cost.** Not known. All caught up from their peers. A kill of every box at once was not tried there.

**Test.** None yet.
