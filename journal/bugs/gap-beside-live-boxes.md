# The feed reported a gap though live boxes had the events

**How it showed.** An independent review put a reader 46,000 events behind, with two boxes behind a link of 4 Mbit/s. It never got a page. Once a nearer box had restarted, it printed `gap` and skipped them all.

| cause | fix |
|---|---|
| A page of 1.2 MB had 2 s in all. | It may take as long as it needs at 16 kB/s. After 2 s the reader asks the other boxes as well, so a slow host holds nobody up. |
| Any box that did not answer counted as lacking the events. | Only one that refuses the connection or is starting does. For any other the reader fails and tries again, for 20 s. |
| A box that is cut off confirms nothing, and so gave no page. | To fill a gap, the reader asks without the barrier. |
| A box that caught up by blocks dropped all its older events. | It keeps them, and a page ends where its own gap begins. |

Smaller pages were dropped: a reader on a distant link would then fall behind at peak.

**Cost.** A true gap is reported 20 s later while a listed box is silent, and later events wait as long.

**What is left.** Events are only in memory. If every listed box has restarted since the cursor, they are gone, and the reader is told so. To keep them, each right try would have to write to the blocks, and peers would have to lend blocks that no ledger needs. We did not build that.

**Test.** `a_long_answer_crosses_a_slow_link_but_a_trickle_is_given_up`, `a_restarted_box_makes_no_gap_while_one_that_is_paused_or_cut_off_has_the_events` and `a_box_that_catches_up_by_blocks_keeps_the_events_that_it_had`.

**Still open.** `events_outlast_a_restart_of_every_box` is expected to fail.
