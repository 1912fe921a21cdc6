# A call that was opened and then shed came back as a copy

**How it showed.** An independent review read it, and a unit test showed it. A call that ranks below its link is opened, counted, and queued again. If the box then shed it, its third delivery to that box was `repeated`, and its fourth `hostile`.
That struck the owners of flooded accounts, just when a flood had them refused.

**Cause.** The count was taken back only for a call that had begun, and not for one that the queue refused.

**Fix.** A delivery knows whether it was counted, and every ending with a hint takes the count back.

**Cost.** A flood's copies get that back too, so they sink only once they have been served, or two wait at once.

**Test.** `a_call_that_is_opened_queued_again_and_shed_keeps_its_rank_when_it_returns` in `crates/host/src/calls/link.rs`.
