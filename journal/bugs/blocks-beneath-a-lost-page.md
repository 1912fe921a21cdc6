# Blocks that were kept for a lost page kept locked records

**How it showed.** An independent review found it by reading. In a test of the store, one spoiled page left 11 erased records in the files.

**Cause.** A block stays on the disk until sound segments have all its rows, since it may have the last copy. But it left the chain as usual, and [a purge](../purging.md) knew only the chain.

**Fix.** The chain remembers the blocks that have left it until sound segments cover them, and a purge blanks those too. A start finds them in its replay.

**Cost.** Four bytes of memory for each record in such a block.

**Limits.** A start replays only so much, and only blocks whose terms it still knows. It misses any beyond that.

**Test.** `blocks_that_are_kept_for_a_lost_pages_sake_are_purged_too`.
