# A box that was long away dropped entries that only its journal had

**How it showed.** An independent review found this bug by reading. The simulator then showed it: one box has some enrollments in its journal alone, and the others lose the segments with those rows. It comes back after they have dropped their old blocks, and cannot read its own last ones. When those could be read again, the keys were gone for good.

**Cause.** Entries cannot be applied across a gap, so the box jumped to a peer's chain. It then removed its old journal and blocks, though it held nothing that replaced them. Nor could any later ledger have applied them.

**Fix.** A box keeps such entries, and the blocks before them, until its segments reach past them or it counts as a copy. When it loads its ledger again, at a start or once a read has passed, it applies them on the way. Its peers then fetch the rows.

**Cost.** In that state a box keeps its old journal and chain, with any erased records in them, and each start loads its ledger twice.

**Test.** `records_in_a_journal_behind_a_missing_block_are_kept_and_are_served_once_that_is_back`.

**Still open.** A box that has missed a reopening or 1,024 elections, and whose peers have forgotten its terms, keeps its older files but does not believe them. So after the upgrade from 0.1.0 it may not use the last copy of a missing record.
Believing them [served another history's key](two-forks-share-an-era.md). To tell the two apart, a ledger must remember where every era ended. Ledgers of 0.2.0 have forgotten that, and those of 0.1.0 never knew.
`a_box_that_has_missed_a_reopening_uses_its_own_copy` is expected to fail.
