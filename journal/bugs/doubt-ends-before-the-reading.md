# A second start voted on half-fetched segments

**How it showed.** An independent review started a box under a mark of doubt, with segments that were hollow in the middle. It rightly had no vote. Killed and started again, it voted and took calls within a second.

**Cause.** The host removed the mark as soon as the log had no gap. A half-fetched segment can open, and shows no gap until it is read. So the mark went at the first review, minutes before the [check](../presence.md) of a large disk would end.

**Fix.** A mark under which the ledger was loaded stays until every file of that log has been read.

**Cost.** The box voted before it had caught up, against promise 6. It counted as no copy, so no key was at risk from this alone.

**Test.** `a_box_that_died_in_mid_fetch_has_no_vote_at_any_start_until_it_has_read_that_log`.
