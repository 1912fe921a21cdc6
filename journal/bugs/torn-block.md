# A torn block closed the vault for good

**How it showed.** The power failed while all five boxes were syncing their journals, and spoiled the whole 4 KiB block that each was writing. Every journal then ended
before its chip's marks, so no order could open the vault.
An independent review found this bug.

**Cause.** The journal appended into the block that held its last acknowledged frames. Record slots and the ledger's tail share blocks too, with data that the
journal has long dropped. Every box writes the same block of those files at about the same time, so 45 copies are no protection.

**Fix.** The last frame of each write to the journal is padded, inside its seal, to the end of its block.

Records are changed in place, so padding cannot help them. They and the ledger get a double write (`disk/double_write.rs`). Each block that a write touches, and that already holds
something, is first synced to a spare file as it is going to be. Then the file is written and synced, and the spare is blanked, so that it keeps no record that is later erased.
A start writes the blocks of a whole spare again. The new contents are kept, and not the old, since a spare that outlives its write then does no harm.

The other files needed nothing. Saved tables are written once, and a torn `tables` costs a replay. A blank stand-in chip that is torn while it joins
is lost, before it has acknowledged anything, and its seat needs a new one.

**Cost.** A write to the journal takes 2 KiB more on average, and a whole block at least, so segments end sooner. Each write of records, at most about four a second in each log outside a rebuild, now
takes two syncs, where it took none. A flush of blocks takes two more. No acknowledgement of an entry waits for those, but a rebuild does. None of this was measured.
Older files read as before. A disk whose own blocks are larger than 4 KiB, and that tears them, is not covered.

**Test.** `a_power_cut_that_spoils_the_blocks_being_written_spares_all_that_was_acknowledged` in the journal's tests, and those of `double_write.rs`, which cut the power in every sync of a write and of the next start.

The simulator's power cuts now reorder unsynced writes and spoil whole blocks, of 32 to 4,096 bytes. After each start it checks that no synced block of records or of the ledger is still spoiled.
The planted bugs `journal-shares-blocks` and `spare-not-synced` take out each half of the fix. At first 1 and 0 of 200 seeds caught them, since few cuts strike in the middle of a write.
So the simulator also copies a machine before some of its syncs, and cuts the copy's power (`tearing.rs`). Then 61 and 79 of 100 seeds caught them.

**Review.** An independent review read the double write against stale and forged spares, and found no harm: an old spare brings back bytes that are checked like any others, and one that cannot be read or written out stops the start with an error that names the spares.
Four minutes of power cuts on processes, which tore and reordered unsynced sectors, lost none of 25,348 accounts. It found that the simulator had grown weaker: a dying box's store job got 12 operations where it had 8,
but with small blocks the double write's reads used them up before the write in place. Reads no longer count.

**Since.** In [the new store](../the-store.md) no sound page is written again, so the double write has gone, with its tests and its planted bug. `block-not-synced` takes that one's place.
