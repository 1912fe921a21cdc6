# One page that is on no box can keep every epoch's key

**How it showed.** An independent tester spoiled single pages on every box, in a long run with other faults. The boxes resealed the segments and dropped the epochs. But in epoch 14, after restarts, no chip had erased epochs 4 to 13. So `fleet status --settled` cannot pass, and old copies of disks go on opening, with their erased records.

**Cause.** `Files::needless` lets a block go only once *sound* segments of every partition cover it. A damaged segment is not sound, even after [a reseal](lost-page-stalls-a-rotation.md). So the blocks that overlap it stay, and a lately written segment has such blocks. `swept_into` ignores them once they have left the chain, and the reseal leaves them in their epoch. `Journal::erase` then erases no key while one is on the disk. The box's log names that block.

**What a restart does.** A start that replays those blocks writes their rows into sound segments, and the blocks then go. In the simulator a restart of every box so ended the stall. It did not in the tester's fleet, probably because [a start misses some blocks](blocks-beneath-a-lost-page.md#after-a-start). So our test spoils the page while the boxes run: its first draft stopped them, and did not show the bug. Nor did the one recorded run of the tester's short script.

**Fix.** Once all boxes have agreed on the holes, and the segments are resealed, a *rescue* writes those blocks' rows for the damaged partition into a sound segment of the present epoch. `needless` then lets the blocks go by its old rule. It reaches the blocks that a start has not replayed too. To count a resealed segment as cover would have been shorter, but gives up the rows that only the blocks have.

**What is left.** A block beneath that page which is itself spoiled, or is of an abandoned history, still stays and keeps its key. No box can tell which rows it had, so to remove it could destroy the last copy of a key, as with [a bad sector](bad-sector-stalls-a-rotation.md). Nothing was built for that.

It has no expected failure. The last test below shows that such a block stays. We also spoiled the page and every block beneath it on three simulated boxes, and the epoch was erased all the same. We did not trace why, and dropped that test.

**Tests.** `an_epoch_is_erased_though_a_lately_written_page_is_on_no_box`, `boxes_whose_rescues_differ_agree_on_their_holes_again`, and `a_rescue_keeps_every_row_that_blocks_had_and_claims_no_entry_of_one_that_does_not_open`.
