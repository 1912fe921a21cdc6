# Snapshots wore a TPM out early

**How it showed.** A box that is cut off while a log grows by 16 MB needs a snapshot, and each took a write. Whoever could cut its links once a minute, under load, wore its TPM out within a year, and needed no access to the machine.
In the simulator all five logs then need one, and ten years came to 23.8 million writes. A start could meet it too, if its first log needed a second snapshot while it [waited for another log](tpm-wears-out-early.md).
[An independent review](../tpm-bound-reviewed.md) found this bug.

**Cause.** A snapshot stood for any length of service, so [the bound on a rollback](../bounding-a-rollback.md#the-rule) wanted an advance before it was acknowledged.

**Fix.** Each Raft node counts the empty entries of its era as it applies them, and a snapshot carries its leader's count. The receiver takes away its own, and the floor counts the difference as if those entries had been written.
A node that has applied nothing of its era has no count, so its snapshot takes an advance as before. The count lives in memory, so no file changed. The same cuts now come to 210,000 writes, as with no cuts.

## Why the bound is as it was

**Time.** The bound needs one thing of a box: when it acknowledges an entry, its count is at least the empty entries between its floor and that entry.

1. Every node begins an era with the count 0 at an entry of an earlier era, or takes its count from a snapshot. It adds only committed entries of the era. So at one committed entry, all nodes have one count.
2. Say that a node has applied entry *a*, and takes a snapshot at *s*. Both are committed, so the difference is exactly the empty entries after *a* and through *s*. All are of this era, since *a* is.
3. Those through *a* were counted before, or are below the floor. Any that the node had written after *a* are now counted twice, which only brings the advance forward.
4. A start, a new era and a new chip all begin with a node that has no count. So nothing that was on a disk, or in marks that were put back, enters the sum.

**Amendments.** A snapshot may now take a box past an amendment with no advance. But a snapshot stands at an entry that its leader has applied, so acknowledging it commits nothing new.
The majority that first committed the amendment got it as an entry, and advanced past it, and past the first entry of the term that committed it. Floors never fall, and any majority that could accept a copy without the amendment includes one of those chips.
An amendment after the snapshot comes as an entry, and is counted as before.

**Hosts.** The leader's kernel fixes the count together with the snapshot's position, and the receiver's kernel takes the difference. No host, the leader's included, can read or make that frame.
One that holds a snapshot back, or repeats it, delivers a true count for an old position, which Raft ignores or which is counted by 2. One that stops its leader's ledger stops no count, since Raft's node keeps it.
A count that is lower than the receiver's own takes an advance.

**Cost.** Links between boxes are version 4, and a snapshot is a byte or a few longer. [Long cuts still wear a TPM](long-cuts-wear-a-tpm.md), though far more slowly.

**Test.** The simulator's `a_box_that_is_cut_off_every_minute_has_a_tpm_for_ten_years` and `the_bound_holds_though_every_box_takes_snapshots_in_its_turn`. The second fails if a snapshot counts for nothing, which 100 ordinary seeds did not notice.
In the kernel, `a_box_that_needs_a_snapshot_every_minute_has_a_tpm_for_ten_years`, whose snapshots now say what they skip, and `only_the_first_snapshot_of_a_start_or_an_era_stands_for_any_length_of_time`.
By the last, a start takes four advances and never five. So `ten_years_take_fewer_than_500_000_writes` now sums four, with its old limit and its ten starts a day.

**Review.** An independent tester read the argument and found no flaw, and judged both changed tests as strict as before. The sum of four would pass without the fix, and rests on the kernel's test.
On software TPMs it cut two boxes off during an amendment, and a rollback was then refused. That is a weak check, since other logs advanced those chips too.
