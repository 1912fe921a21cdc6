# A whole box that missed a reopening waited for a slow one

An independent review found this bug, which came with [abstaining](../wholeness.md).

**How it shows.** A bare majority reopens, and one of its boxes is still reading or fetching. A whole box that starts later gets no vote, so nobody is served though a majority is whole. It ends when the slow box has caught up, or with a second reopening. `fleet status` says so. Nothing is lost.

**Cause.** A seat takes a commit, and the slow box counts toward none.

**Fix.** Once a led log has committed nothing for 10 s, and a box with no holes asks for its vote, the voters begin a new era whose ballot names it too. They need no order, as when they rejoin a stranded box: they are a majority that has had its votes in every log since it started, and has forgotten nothing. The latecomer accepts nothing, and so counts toward no ballot. We had first thought that this would undo "an order opens once". But the vault has not closed in between.

To let the slow box count toward a change of seats was dropped, since calls would commit on its vote too.

Likewise a box ignored an order for as long as its logs had leaders, though they could not commit. It now takes one up after those 10 s. An order is still needed if the voters' chips are inexact, or run 0.2.0.

**Cost.** An empty disk has no holes either, so such a latecomer can cost a needless era while the vault is stuck anyway.

**Test.** `a_whole_box_that_misses_the_reopening_takes_the_place_of_a_slow_one` and `a_leader_that_cannot_commit_takes_up_an_order`.
