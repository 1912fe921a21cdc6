# A whole box that misses a reopening waits for a slow one

**Open.** An independent review found this bug, which came with [abstaining](../wholeness.md).

**How it shows.** A bare majority reopens, and one of its boxes is still reading or fetching. A whole box that starts later gets no vote, so nobody is served though a majority is whole. It ends when the slow box has caught up, or with a second reopening. `fleet status` says so. Nothing is lost.

**Cause.** A seat takes a commit, and the slow box counts toward none.

**What was considered.** It could count toward entries that only change seats. But the whole box then takes calls, and the change waits behind their entries. To open a further era with no order would undo "an order opens once".

**Test.** `a_whole_box_that_misses_the_reopening_takes_the_place_of_a_slow_one`, which is expected to fail.
