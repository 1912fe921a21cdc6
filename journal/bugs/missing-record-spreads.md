# One box's damaged record replaced the good copies, in the upgrade

**How it showed.** Five boxes of release 0.1.0 stopped at different entries. Three slots in each log were zeroed on the furthest box, and the two that were as far lost their disks. The old programs reopened with every key. The new ones lost 15 of 100, on every box.
An independent review found this bug, before any release had it.

**Cause.** A conversion writes the lately changed rows into its first block, and marks a record that is not in its slot as missing. A box that is behind learns from that block, and the mark lay over its own good copy until a fold dropped that.
Only old segments said in their names that they lacked records. So a box with the mark in a young one called itself whole, and lent it to its peers.

**Fix.** The mark gives way to an older row whose head names the same version of the record: in memory, in a call and in a merge. A table that has a mark is folded at its next cut, and a young segment that has one says so.

That left a box which had stopped over 64 old blocks earlier. It cannot learn from that block, and loads a new ledger. That could not tell whether the box's own segments were of its history, so the same run lost the same 15 keys.
A segment has only committed entries, and only a reopening forks those. So a ledger now stands on any older segment of the era in which its own memory of terms begins, [if their terms are near](two-forks-share-an-era.md). The partition's next fold puts the record back, within a sweep of 20 hours, and peers then fetch it. Until then the account is `unavailable`.

**Limits.** A box that had also missed a reopening keeps its file, but does not believe it: its record may be one that a rollback undid.

A partition is also fetched whole. So if every box lacks a different record of it, none is mended, and `fleet status` wrongly says that some are on no box. Calls go to a box that has the record.

**Cost.** One comparison for each row that is stored or merged over another. Not measured. No format changed.

**Test.** Those in `ledger/tests/missing.rs`, and on processes `far_behind`, in `verification/released/damaged.py`. Without the second fix, 15 of its 100 keys are refused.
