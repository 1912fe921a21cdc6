# After a power cut, a box restarts on less than it had flushed

**How it showed.** In the simulator at `f12b5ca4`: seeds 906 and 1066 of the 1,200 on five boxes. A copy of a machine lost its power during a job of the store, and its ledger was loaded again. One had flushed through entry 208 and came back at 112. The other had flushed through 88 and came back at 74.

**Cause.** A box that is behind asks a peer for a block that it lacks. Meanwhile Raft caught it up, and it wrote that very block itself, flushed it and went on. Then the peer's reply came, and was written over the block in place. The bytes were the same, but a power cut can spoil any page that is being written. A trace of every write showed this in both seeds.
The first guesses were wrong: damage by the simulator, and the box's own second writing of a block.

**Fix.** The store's worker does all of a log's writes in order, so it keeps the names of the files that it has made. It writes no fetched bytes over one, until a survey has found it damaged. That covers segments too.

**Cost.** 64 bytes or so of memory for each file. The bug took a power cut within one write, on a box that was just catching up, and the peer that it had asked still had the block.

**Test.** `a_peers_late_bytes_are_written_over_a_block_that_the_box_has_made_only_once_it_is_damaged`, and both seeds of `five_boxes_keep_the_promises_under_every_fault`.
