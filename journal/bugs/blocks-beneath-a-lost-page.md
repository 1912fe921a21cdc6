# Blocks that were kept for a lost page kept locked records

**How it showed.** An independent review found it by reading. In a test of the store, one spoiled page left 11 erased records in the files.

**Cause.** A block stays on the disk until sound segments have all its rows, since it may have the last copy. But it left the chain as usual, and [a purge](../purging.md) knew only the chain.

**Fix.** The chain remembers the blocks that have left it until sound segments cover them, and a purge blanks those too. A start finds them in its replay.

**Cost.** Four bytes of memory for each record in such a block.

**Test.** `blocks_that_are_kept_for_a_lost_pages_sake_are_purged_too`.

## After a start

**How it showed.** An independent review found by reading that a start misses some of those blocks. In a test of the store, 45 erased records stayed in them. It takes a page that is on no box, and a restart.

**Cause.** A start replays only the blocks that its segments do not cover, and takes a segment for sound until it has read every page. It also replays only so much, and only blocks whose terms it still knows.

**Fix.** A start lists every block that it has not replayed, if its ledger would stand on a segment of that cut. A purge reads each such block once, and only if some record has ended. It takes 1,024 of them, and leaves its records unpurged until all have been read. A block leaves the list only with its file.

**What is left.** A block of another history is not purged, since a wrong blank there could destroy the last copy of a key. Beside a lost page it can stay for good. That is by reading.

Nor does a box that was loaded anew learn of all that was erased while it was away, so its earlier blocks kept such a record until the next rotation. [A rescue](lost-page-keeps-every-key.md) now waits for no rotation: those blocks go once all boxes agree that the page is lost, and the segment that takes their rows is purged like a peer's. While some box is down they cannot agree. The store's tests of a rescue now run with no rotation too. None follows an erased record through it, and a draft in the simulator passed without the fix, so we dropped it. `boxes_whose_rescues_differ_agree_on_their_holes_again` then failed, since the blocks that it takes away had been rescued already. It now holds the boxes' checks back until it has taken them, and demands the same.

**Tests.** `so_are_those_that_a_start_has_not_replayed`, which now takes the spare segments first, as a repair does: 14 of its 45 records were in one of those. Also `a_lender_that_restarts_purges_all_that_it_had_kept_in_bounded_steps` and `a_start_lists_no_block_of_another_history_for_its_purges`.

## An independent review

With no rotation, a rescue can take the damaged segment's own name, and so write over its file with the same key and nonces. The store's test does so. The cipher is GCM-SIV for such repeats. The names are equal only if blocks that have just opened span that whole segment, and those stay until the new file is written. So by reading, a power cut then loses nothing. Nobody has staged one.
