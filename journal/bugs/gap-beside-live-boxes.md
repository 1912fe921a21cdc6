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

**Test.** `a_long_answer_crosses_a_slow_link_but_a_trickle_is_given_up`, `a_restarted_box_makes_no_gap_while_one_that_is_paused_or_cut_off_has_the_events` and `a_box_that_catches_up_by_blocks_keeps_the_events_that_it_had`.

## Restarts

Three more ways were left. Independent tests and reviews found them.

| cause | fix |
|---|---|
| Events were only in memory, so a restart of every listed box lost them. | From format 6 on, each block has its entries' events. A box that starts, or catches up by blocks, learns them. |
| A box that reloaded its ledger dropped its events. | It keeps them. |
| A refused connection counted as a dead box, though only its tunnel was down. | Every box that does not answer gets the 20 s. |

To count events in full toward compaction would, by arithmetic, have added three quarters to it at peak. So they count a quarter.

**Cost.** 18 bytes of block for each event, even a right try's. By arithmetic that is a fifth more compaction at peak, and blocks of up to four times the size, which a start must read. It was not measured. A true gap is reported 20 s later while a listed box is dead.

A restart keeps only the events of the blocks that the ledger still needs: at least 1,040 entries, and one round of merges. Older ones are a gap, as are those that memory has no room for.

**Test.** `events_outlast_a_restart_of_every_box` and `a_box_learns_events_from_blocks_and_keeps_its_own_through_a_reload`. The test of the paused box now has a refused connection too.
