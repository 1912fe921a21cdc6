# One page that is on no box can keep every epoch's key

**How it showed.** An independent tester spoiled single pages on every box, in a long run with other faults. The boxes resealed the segments and dropped the epochs. But in epoch 14, after restarts, no chip had erased epochs 4 to 13. So `fleet status --settled` cannot pass, and old copies of disks go on opening, with their erased records.

**Cause.** `Files::needless` lets a block go only once *sound* segments of every partition cover it. A damaged segment is not sound, even after [a reseal](lost-page-stalls-a-rotation.md). So the blocks that overlap it stay, and a lately written segment has such blocks. `swept_into` ignores them once they have left the chain, and the reseal leaves them in their epoch. `Journal::erase` then erases no key while one is on the disk. The box's log names that block.

**What a restart does.** A start that replays those blocks writes their rows into sound segments, and the blocks then go. In the simulator a restart of every box so ended the stall. It did not in the tester's fleet, probably because [a start misses some blocks](blocks-beneath-a-lost-page.md#after-a-start). So our test spoils the page while the boxes run: its first draft stopped them, and did not show the bug. Nor did the one recorded run of the tester's short script.

**Still open.** Nothing was built. It was found too late for a change to the kernel to be tested. Such a block may have the last copy of a row of the lost page, so a wrong removal destroys a key.

**The fix that is left to try.** Once all boxes have agreed on the holes, write those blocks' rows for the damaged partition into a sound segment of the new epoch, as a start does. `needless` then lets the blocks go by its present rule. It must also reach blocks that a start does not replay. To count a resealed segment as cover would be shorter, but gives up the rows that only the blocks have.

**Test.** `an_epoch_is_erased_though_a_lately_written_page_is_on_no_box` is expected to fail. It first checks that two rotations end, and that only blocks beneath that segment are left of the old epoch. `an_epoch_is_erased_if_that_page_is_sound` spoils nothing, and passes.
