# One box's damaged record replaced the good copies, in the upgrade

**How it showed.** Five boxes of release 0.1.0 stopped at different entries. Three slots in each log were zeroed on the furthest box, and the two that were as far lost their disks. The old programs reopened with every key. The new ones lost 15 of 100, on every box.
An independent review found this bug, before any release had it.

**Cause.** A conversion writes the lately changed rows into its first block, and marks a record that is not in its slot as missing. A box that is behind learns from that block, and the mark lay over its own good copy until a fold dropped that.
Only old segments said in their names that they lacked records. So a box with the mark in a young one called itself whole, and lent it to its peers.

**Fix.** The mark gives way to an older row whose head names the same version of the record: in memory, in a call and in a merge. A table that has a mark is folded at its next cut, and a young segment that has one says so.

**Still open.** A box that stopped over 64 old blocks earlier cannot learn from that block, and loads a new ledger. That cannot tell whether the box's own segments are of its history, so the peer's replace them. The same run then lost the same 15 keys.
It takes a record that is damaged on every box that is up to date, so a stop with every box ready rules it out. The box now keeps its own file for as long as the peer's lacks a record. So those keys are no longer destroyed, but nothing serves them yet.

A partition is also fetched whole. So if every box lacks a different record of it, none is mended, and `fleet status` wrongly says that some are on no box. Calls go to a box that has the record.

**Cost.** One comparison for each row that is stored or merged over another. Not measured. No format changed.

**Test.** Those in `ledger/tests/missing.rs`. The last is expected to fail.
