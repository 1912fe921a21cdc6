# A short stall ended in refusals, with CPU to spare

**How it showed.** An independent review modelled one queue at 75% of its limit. A stall of 100 ms ended in about 100 refusals, where release 0.3.0 had none.

**Cause.** [Behind a call that had waited 50 ms, the newest went first.](../what-feeds-an-overload.md) That suits a line that stands. But what a stall leaves is shrinking. New calls took three turns in four, so the oldest waited their 200 ms out. The first refusal then made the rank overloaded, which refused the rest.

**Fix.** A line stays in order for 50 ms more, and then for as long as it shrinks fast enough to be gone in 2 s. One that grows or stands goes newest first, as before.

We weighed discounting the time in which nothing was served. But a paused process reads its calls only when it wakes, so the queue sees a burst and no pause.

**Cost.** In a true overload, newest first begins 50 ms later. A stall of over 200 ms still ends in refusals, as it did in 0.3.0.

**Test.** `a_short_stall_costs_no_refusal_while_there_is_time_to_spare`, at 50 to 90% of the limit. `a_burst_of_finishes_leaves_no_queue_in_which_every_later_one_waits` passes unchanged.
