# One box's damaged record replaced the good copies, in the upgrade

**How it showed.** Five boxes of release 0.1.0 stopped at different entries. Three slots in each log were zeroed on the furthest box, and the two that were as far lost their disks. The old programs reopened with every key. The new ones lost 15 of 100, on every box.
An independent review found this bug, before any release had it.

**Cause.** A conversion writes the lately changed rows into its first block, and marks a record that is not in its slot as missing. A box that is behind learns from that block, and the mark lay over its own good copy until a fold dropped that.
Only old segments said in their names that they lacked records. So a box with the mark in a young one called itself whole, and lent it to its peers.

**Fix.** The mark gives way to an older row whose head names the same version of the record: in memory, in a call and in a merge. A table that has a mark is folded at its next cut, and a young segment that has one says so.

A box that is too far behind to learn from that block still takes its peer's segments in place of its own. A partition is also fetched whole, so boxes that each lack a different record of it never mend one another; calls go to a box that has the record.

**Cost.** One comparison for each row that is stored or merged over another. Not measured. No format changed.

**Test.** Those in `ledger/tests/missing.rs`.
