# A start leaves a whole ledger for a later one with gaps

**Open.**

**How it showed.** An independent review ran the sweep of resizings near `be380ddd`. In seed 38 a copy of a new box lost its power, and came back at entry 337 with a gap. It had flushed only entry 1. Later changes have shifted the seeds.

**Cause.** This is from reading; the seed was not traced. A box that is behind fetches a peer's blocks, and Raft may catch it up before it uses them. A start takes the latest complete ledger on the disk, and cannot tell whether the box had chosen that one. So it jumps past entries that it has only in its journal, and must fetch their rows as segments.

**Cost.** Nothing that was flushed is lost, and the box takes no seat until it has asked its peers. But it no longer counts as a copy of the entries that it skipped. If every other box that had them is destroyed before it has fetched them, their accounts stay `unavailable`.

**Fix.** None yet. The journal's checkpoint says which ledger the box had relied on, so a start could prefer a whole one that reaches it.

**Test.** `a_start_does_not_leave_a_whole_ledger_for_blocks_that_were_fetched_and_never_used` is expected to fail.
