# Repeated reopenings kept the last partitions from being cut

**How it showed.** An independent review found it by reading, and a test then showed the partitions that were left out. The loss was not reproduced.

**Cause.** Every era began a new lap of cuts. If reopenings came more often than laps, which take minutes in a storm, only the daily sweep reached the last partitions.
Their changes stayed in memory and in the chain, which grew. A start replays at most three laps of that. So after four or more such reopenings, the next power cut would have cost every box the same changes.

**Fix.** A lap goes on across a reopening. Only a ledger that was converted from release 0.1.0 begins a new one, since boxes convert at different entries.

**Test.** `reopenings_that_come_more_often_than_laps_leave_no_partition_uncut`.
