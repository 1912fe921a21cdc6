# A start leaves a whole ledger for a later one with gaps

**Open.**

**How it showed.** An independent review found it by reading, after seed 38 of the sweep of resizings failed with three boxes at `98c07504`. The test below shows it. That seed turned out to be a harmless case of the same jump.

**Cause.** A box that is behind fetches a peer's blocks, and Raft may catch it up before it uses them. A start takes the latest complete ledger on the disk, and cannot tell whether the box had chosen that one. So it jumps past entries that it has only in its journal, and must fetch their rows as segments.

**Cost.** Nothing that was flushed is lost, and the box takes no seat until it has asked its peers. But it no longer counts as a copy of the entries that it skipped. If every other box that had them is destroyed before it has fetched them, their accounts stay `unavailable`.

**Fix.** None yet. The journal's checkpoint says which ledger the box had relied on, so a start could prefer a whole one that reaches it.

**Seed 38.** A new box fetched the block that ends at entry 337 before its chip had any epoch's key, and was killed. Its next start could not open the block, so it stood at entry 1, with no goal. Then the keys came, and from then on a start would find entry 337 with a gap. The simulator called that a loss, but neither the store nor the journal had an entry to lose, and it allows the same start while a fetch is under way. Its check now also allows gaps to a box with no entry in either. One entry in the journal still fails it. A wrong guess was that a transfer had outlived its fetch: the block was written while the goal stood.

**Test.** `a_start_does_not_leave_a_whole_ledger_for_blocks_that_were_fetched_and_never_used` is expected to fail.
