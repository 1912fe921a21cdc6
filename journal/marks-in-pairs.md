# Marks in two pairs

This was [undone](bugs/two-spoiled-blocks-set-marks-back.md) after 0.2.0. [Three blocks](two-syncs.md) later saved the same sync.

**The problem.** Before each acknowledgement a box synced its journal, then one copy of its marks, and then the other. With 200 ms a sync, [rival writes reached their deadline](bugs/a-reset-among-rivals-timed-out.md).

| option | syncs in a row | against |
|---|---|---|
| Two copies, one after the other, as in 0.1.0 | 3 | |
| Two copies, written in turn | 2 | Damage to the newer [sets the marks back](bugs/chip-falls-back.md). |
| **Two pairs, written in turn** | 2 | Damage to both blocks of the newer pair sets them back by one batch. |
| Sync the marks beside the journal | 1 | A power cut can leave the mark without its entries, and so can a disk that is put back by one batch. No start can tell those apart. To refuse [closes the vault for good](bugs/early-marks-close-the-vault.md), and to accept gives guesses back. |
| Acknowledge first, and sync the marks with the next batch | 1 | A power cut and a disk that is put back undo an acknowledged batch. |
| Sync them beside the journal, with a copy of the batch in the chip's file | 1 | It is safe. But each entry is written three times, each batch wakes a second thread, and no real chip could hold it. |

We built only the pairs. Two syncs are the least while the chip holds no entries, since the mark must be durable after the entries and before the acknowledgement.

**What it costs.** Two spoiled blocks used to be an error. If they are the newer pair, they now look like a torn write, which must not stop a start. On a stand-in they lie a megabyte apart. The journal still has that batch, so nothing is undone unless the disk is put back too.

**No new format.** Each pair is one of the two old blocks and a twin further on. So a file of 0.1.0 is one whose twins are missing, and a start writes them as it would after damage. And 0.1.0, which takes the later of its two blocks, reads the latest marks. An era, a count and a join still go to both pairs, so going back before the reopening also outlasts damage to one block.

**A wrong first plan** made the two old blocks one pair. Release 0.1.0 would have read stale marks half the time, and one torn write could have spoiled both copies of a blank chip's salt.

**Tests.** `crates/chip/src/tests/pairs.rs` leaves each block of a write old, new or spoiled, starts the chip, and then damages each copy in turn. By hand, a fleet of 0.1.0 on stand-ins was started on the new boxes, reopened by the old programs, and upgraded again, with its key and count.
