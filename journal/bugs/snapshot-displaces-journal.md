# A snapshot took the place of a box's own journal

**How it showed.** After a power cut, one box opened first and sent snapshots to boxes with slow disks. It was then lost, and 52 and 159 of 3,000 keys with it (earlier measurements). It was a race.
An independent review found this bug.

**Cause.** Entries carry records, and a snapshot only names them. A box that learned the facts from a snapshot never applied its own entries, though after the cut they held its only copy.
The snapshot won if it came before the copy was read, while the copy waited for a flush, or before the copy's entries were known to be committed.

**Fix.** All three are closed, in the kernel.

- A box that the order names ignores snapshots until it has read its copy (`vault/journaling.rs`). If the order does not reach it, it waits five seconds. It waits for as long as the era has committed nothing, if its copy reaches the snapshot.
- A copy gives way to a snapshot only if it stands on blocks that the box lacks (`replica/mod.rs`).
- Before a box learns from a snapshot, it applies those of its own entries that the snapshot shows to be committed (`commit_what_precedes`).

That left every box that has no order: one that misses the reopening, or is simply restarted. It joined as a learner and took a snapshot without reading its journal.
If it had not yet written a slot, and the other copies were damaged, the key was lost.

So the ledger now names each record by a digest of its proposal (`Fact::Wrote`). A start keeps all the records in its journal, committed or not (`disk/salvage.rs`). So does a running box with the entries
that it has not applied, when it enters an era or is offered a snapshot. As facts come from a peer, their digests pick out the records that won, and those that are in force go to their slots.
That happens before the snapshot is acknowledged, and so before the old journal is removed. The rest are dropped once the log is current.

We did not carry the order to latecomers. It would tell them only which entries that one reopening kept, and would not help a box that merely restarts.

**Cost.** A snapshot that is ignored comes again after 1.5 s, so a reopening can take that much longer for a box that needs one.
The ledger file grows by 9 bytes for each enrollment or change, which is 5.4 GB for 600 million. A test fleet's filled accounts lack them, and the tables in memory do not grow.
Each such write costs a hash of its record. A start parses its journal's entries, and holds their records until it has caught up. Speed was not measured. The disk and the links are now version 3.

**Test.** In `crates/sim/src/records/tests.rs`, `in_a_reopening_a_snapshot_does_not_displace_the_journal` forces the order in three ways, and the two `records_that_are_only_in_the_journals_…` have the boxes with no order.
The planted bug is `snapshot-displaces-journal`.

**Review.** An independent review read `commit_what_precedes` against Raft's rules. It commits only an entry whose term matches that of a committed one at or after it, and snapshots of earlier eras never reach it.
Ignoring a snapshot is as safe as losing it. It found no flaw.
A second review read when salvage is dropped and old segments are removed, and found no way to lose a record between the two, or to store one of an abandoned fork.
It added `records_that_are_only_in_one_journal_survive_power_cuts_while_its_box_catches_up`, which fails without salvage. The rest is by reading.
If the box's own ledger file already names a record and the slot is damaged, salvage does not mend it, and that disk counts as lost.
A record that is salvaged and then erased by later facts stays in its slot [until the scrub comes](journal-keeps-erased-records.md), and is never served.
