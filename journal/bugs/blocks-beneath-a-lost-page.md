# Blocks that were kept for a lost page kept locked records

**How it showed.** An independent review found it by reading. In a test of the store, one spoiled page left 11 erased records in the files.

**Cause.** A block stays on the disk until sound segments have all its rows, since it may have the last copy. But it left the chain as usual, and [a purge](../purging.md) knew only the chain.

**Fix.** The chain remembers the blocks that have left it until sound segments cover them, and a purge blanks those too. A start finds them in its replay.

**Cost.** Four bytes of memory for each record in such a block.

**Test.** `blocks_that_are_kept_for_a_lost_pages_sake_are_purged_too`.

## After a start

**How it showed.** An independent review found by reading that a start misses some of those blocks. In a test of the store, 45 erased records stayed in them. It takes a page that is on no box, and a restart.

**Cause.** A start replays only the blocks that its segments do not cover, and takes a segment for sound until it has read every page. It also replays only so much, and only blocks whose terms it still knows.

**Still open.** Nothing was built. A start could list every older block for the purge. But it cannot yet tell which are kept, so every start would read them all. And of a block whose term it has forgotten, it cannot tell whether a row that ends a record is the later one. A wrong blank there could destroy the last copy of a key.

**Test.** `so_are_those_that_a_start_has_not_replayed` is expected to fail.
