# After a power cut, a box restarts on less than it had flushed

**How it showed.** In the simulator at `f12b5ca4`: seeds 906 and 1066 of the 1,200 on five boxes. A copy of a machine lost its power during a job of the store, and its ledger was loaded again. One had flushed through entry 208 and came back at 112. The other had flushed through 88 and came back at 74.

**Cause.** Not known. By their names, the blocks on each disk join up to the flushed entry: 82 to 135, 168 and 208, and 44 to 74, 85, 86 and 88. A trace of seed 1066 shows that the last load never replays the block from 74 to 85, which the load before it replayed. So that block no longer opens, or is filtered out, and the loader falls back to the last complete ledger. Why is not known: the simulator may have damaged the block, or the box may have written it again in place. Seed 906 was not traced.

**Fix.** None yet.

**Cost.** Not known. If the journal no longer has those entries, the box needs its peers to catch up. A power cut that struck every box so has not been tried.

**Test.** `five_boxes_keep_the_promises_under_every_fault` is expected to fail, in these two seeds and no other.
