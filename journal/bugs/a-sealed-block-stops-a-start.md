# A malformed block with a true seal stopped a start

**How it showed.** The fuzzer's target `ledger` seals its inputs under the fleet's own key. At `a44062a9` all four of its jobs made `Ledger::load` panic: three on a row that is cut short, and one on more than 1,024 partitions.
Each job ended there, so other such inputs may lie behind these.

**Cause.** The loader took a block that opens for one that a box wrote, and asserted its shape where it should have checked it.

**Cost.** The box did not start until that file was removed. Damage cannot do this, since it breaks the seal. It takes the disk and an epoch's key or the seed, or a bug in the writer, which would then stop every box at its next start. No such bug is known.

**Fix.** Opening a block now checks its rows, its partitions and its last entry, and one that fails counts as damaged. So a start, the scrub and a fetch all treat it as they treat rot.
A segment's pages had the same flaw. Its summary, and the length, order and range of each page's rows, are now checked as they open.

**Test.** `a_sealed_block_with_half_a_row_counts_as_damaged`, `a_sealed_block_with_too_many_partitions_counts_as_damaged` and `a_malformed_page_with_a_true_seal_counts_as_damaged`.
