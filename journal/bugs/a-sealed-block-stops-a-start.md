# A malformed block with a true seal stops a start

**Open.**

**How it showed.** The fuzzer's target `ledger` seals its inputs under the fleet's own key. At `a44062a9` all four of its jobs made `Ledger::load` panic: three on a row that is cut short, and one on more than 1,024 partitions.
Each job ended there, so other such inputs may lie behind these.

**Cause.** The loader takes a block that opens for one that a box wrote, and asserts its shape where it should check it.

**Cost.** The box does not start until that file is removed. Damage cannot do this, since it breaks the seal. It takes the disk and an epoch's key or the seed, or a bug in the writer, which would then stop every box at its next start. No such bug is known.

**Fix.** None yet. The loader should walk a block's rows and check its partitions before it believes it, and count it as damaged otherwise.

**Test.** `a_sealed_block_with_half_a_row_counts_as_damaged` and `a_sealed_block_with_too_many_partitions_counts_as_damaged` are expected to fail.
