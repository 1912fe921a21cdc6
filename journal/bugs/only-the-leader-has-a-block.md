# A log stood still if only its leader had a block, and could not lend it

**How it showed.** In an independent review, seed 987 at five boxes failed with "though a majority survived, not every box got its seat back". Later changes altered that seed's story, so a test now forces the same events.

**Cause.** Three boxes had committed entries that the other two lacked. Two of the three restarted before the ledger's block for those entries was on their disks.
The third led, and its ledger file had been cut short while it ran. Its memory no longer held the entries, so the two that lagged needed its snapshot, and so that block. They never got it.

A box forgot an entry once its *own* disk had the block and 16 MiB of later entries had come (500 bytes in that seed). So one damaged disk could stop a log.

**Fix.** Each Raft frame has one more index. A follower's says how far its store holds the ledger, and a leader's how far a majority's do. While seats change, that is a majority of both sets of voters.
No box forgets an entry beyond the leader's index, so the boxes that lag get entries and write the block themselves.

A box keeps at most 192 MiB of a log for this. At 256 MiB it takes no more frames, and would then never learn that the other stores had caught up.

A host that overstates its store counts as a damaged disk. One that understates it is outvoted, unless the majority needs it. It can then make the others keep those 192 MiB, where its silence could stop the log.

**Not covered.** A log can still stand still if no running box has the entries, and every disk that had their block has lost it. That takes a majority's stores lagging by 192 MiB of log,
or a restart of every box that had the entries. Neither is within promise 5. A majority that stays up with sound disks includes a box that helped to commit each entry, or took its seat later.
That box forgets an entry, or takes a snapshot past it, only once its own disk has the block. Nothing is lost: restart every box and reopen, which replays the journals. If the first order names a copy that stands on the lost block, the second names another.

**Cost.** A frame grows by one integer, and links are version 3. While a majority's stores lag, a box may hold 176 MiB more for each log. Speed was not measured.

**Test.** In `crates/sim/src/records/tests.rs`, `a_log_goes_on_if_only_its_leader_had_a_block_and_its_disk_has_lost_it`.
In the kernel, `a_box_keeps_what_a_majority_has_yet_to_store_but_never_chokes_on_it`.

**Review.** An independent review read the count against swaps, wiped boxes, new eras and hosts that lie, and found no flaw. It added the argument above, and
`during_a_swap_a_block_is_widely_saved_only_with_a_majority_of_the_old_voters_and_of_the_new`. The fix had blunted `a_reopening_brings_back_a_block_that_only_the_leader_had`, whose log now healed before the power went.
That test now also runs with the lagging boxes cut off, and then takes the second order.
