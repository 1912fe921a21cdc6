# A box that was long away dropped entries that only its journal had

**How it showed.** An independent review found this bug by reading. The simulator then showed it: one box has some enrollments in its journal alone, and the others lose the segments with those rows. It comes back after they have dropped their old blocks, and cannot read its own last ones. When those could be read again, the keys were gone for good.

**Cause.** Entries cannot be applied across a gap, so the box jumped to a peer's chain. It then removed its old journal and blocks, though it held nothing that replaced them. Nor could any later ledger have applied them.

**Fix.** A box keeps such entries, and the blocks before them, until its segments reach past them or it counts as a copy. When it loads its ledger again, at a start or once a read has passed, it applies them on the way. Its peers then fetch the rows.

**Cost.** In that state a box keeps its old journal and chain, with any erased records in them, and each start loads its ledger twice.

**Test.** `records_in_a_journal_behind_a_missing_block_are_kept_and_are_served_once_that_is_back`.

## A box that had missed a reopening did not use the last copy

**How it showed.** A record is missing from its slot on every box of 0.1.0 but one, and that one has missed a reopening or 1,024 elections. After the upgrade it kept its file, and did not believe it. Believing any such file [served another history's key](two-forks-share-an-era.md).

**Cause.** To tell the two apart, a ledger must know where each era ended. We had written that 0.1.0 never knew. That was wrong: its ledger has each era's first entry and the one before, and the conversion threw those away. Later, 256 elections made a ledger forget whatever else it knew.

**Fix.** A ledger's list of terms may have gaps, between entries that it keeps for good.

- The conversion keeps each era's first and last entry.
- In format 6 a ledger forgets only the middle of its present era.
- Format 5 cannot leave such gaps, since 0.2.0 would take one for a fork. It now keeps 4,096 terms.

A segment ends at a committed entry. If that lies in a gap, it is believed if its term lies between those at the gap's ends. It is then of the same opening, and comes before an entry which that opening committed.
An inexact reopening may name a deposed leader's copy, as in figure 8 of Raft's paper. So of such an era of 0.1.0 only the last term is believed.

| dropped, by reasoning | why |
|---|---|
| Never forgetting a term | Hosts can force elections, and every block has the list. |
| A new field for the ends of eras | A conversion writes format 5, which has no room for it. |
| Comparing the record with the account's head | A head names only the version, and both histories can have the same. |

**Cost.** By arithmetic, each block has about 10 bytes more for each term that an ended era keeps. That is at most about 256 for an era, or a sweep's if more.
A converted fleet that goes back to 0.2.0 disbelieves most files that end in a gap, and halts a box whose ledger does. Two openings of one era can still have overlapping terms, by a chance of their elections in 2³¹.

**Test.** `a_box_that_has_missed_a_reopening_uses_its_own_copy_unless_that_may_have_been_undone`, and those in `ledger/history.rs`. By hand, with 0.1.0's programs, 23 keys were refused before the fix and none after. That took 170,000 enrollments, since a smaller fleet's journal still reaches back to the old era.

## What no fix can do

A ledger that **0.2.0 converted** knows no entry before its journal's last checkpoint, and the files of 0.1.0 go at the reopening. Take two pasts, in both of which the absent box has applied an enrollment with key A.

1. An exact reopening follows.
2. Restored stand-ins undo the enrollment, and the name is enrolled again with key B.

Let both reach the same entry with the same totals, and lose that slot on every other box. A first version's head has nothing of its enrollment, so the converted files are the same. So is the absent box's disk. Whatever serves A in the first past serves it in the second, where it is the wrong key.

The same holds wherever format 5 has dropped the terms: after 256 elections on 0.2.0, or 4,096 now. On TPMs the second past takes an inexact order, and ledgers do record those. So there an era that no such order follows could be believed, which we have not built.
`it_does_so_too_if_release_0_2_0_has_converted_its_peers` is expected to fail. The file is kept.
