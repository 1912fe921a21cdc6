# Under heavy writes a rebuild stood still with a few MB left

**How it showed.** On 15 machines of one core, with 1 GB and 4,000 writes a second, boxes on old disks needed over a minute. Their logs were not at hand. Five processes with quick disks did not show it. With reads at 25 MB/s and syncs of 20 ms they did: the missing bytes stayed at the same few MB for 8 to 16 s, and 230 MB took 34 s.

**Causes.** What was missing was blocks, and every step of their fetch waited in a queue. The first three are by reading and by those stalls' lengths; none was timed alone.

- Each step waited at the box's own store, behind the reading of a whole segment or a merge of one. A block takes two steps, and catching up takes two or three rounds.
- Each block took four syncs, in series with all the others.
- A loan waited behind the lender's merges. After 0.8 s the asker gave the file up, and threw away up to 14 MB that were on their way.
- Ten segments shared a link evenly. A young one is replaced within a lap, so on a slow link each could be gone before it had come. A test shows the sharing, and no run has shown that outcome.

**Fix.** The reading has [a thread of its own](../presence.md). No merge begins while blocks keep coming, unless a peer or memory needs it. Files that have come share one sync. Loans have their own threads, and no longer make the lender's merges run flat out. A lender is given up only when it has sent nothing for 0.8 s. The oldest file takes all of its link.

**Cost.** Five more threads, which are idle but for loans. A loan can read a page while a purge writes it, and the asker then goes to another peer. [The figures](../an-absence-costs-what-was-missed.md#measured) are with the design.

**Tests.** `a_slow_lender_is_waited_for_and_sends_one_file_after_another_but_a_silent_one_is_given_up`, `files_that_come_while_a_sync_is_under_way_share_the_next` and `no_merge_begins_while_blocks_are_being_fetched_unless_a_peer_waits_or_memory_fills`.
