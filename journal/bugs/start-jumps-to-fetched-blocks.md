# A start left a whole ledger for a later one with gaps

**How it showed.** An independent review found it by reading, after seed 38 of the sweep of resizings failed with three boxes at `98c07504`. That seed was a harmless case of the same jump: a new box had fetched a block before it had the key, and had no entry to lose.

**Cause.** A box that is behind fetches a peer's blocks, and Raft may catch it up before it uses them. A start took the latest complete ledger on the disk, whether or not the box had chosen it. So it jumped past entries that it had acknowledged, and had only in its journal. If every other box that had them was destroyed before it had fetched their rows, those accounts stayed `unavailable`.

**Fix.** A start crosses a gap in the chain only if the disk shows that the box has stood beyond it (`Ledger::resume`). Any of three things shows that, and we could do without none:

| sign | without it |
|---|---|
| The journal's checkpoint is past the earlier ledger. | A box that had lost its segments would ignore the chain that its own copy stands on. |
| A segment was cut beyond the gap. | A box that had lost its journal would begin from nothing, since every old chain has a gap before it. |
| A file `reloaded-LOG-INDEX`, which a box syncs before it takes a peer's chain. | Until its next write to the journal, a box could restart behind what it counts as flushed. |

That file is not sealed. A host that forges or removes it only chooses among ledgers that it could also get by removing files.

**Cost.** One sync for each reload, and at most one small file for each log.

**Test.** `a_start_does_not_leave_a_whole_ledger_for_blocks_that_were_fetched_and_never_used`. The simulator's check of torn writes had been narrowed for seed 38, and again allows a blank box no gaps.
