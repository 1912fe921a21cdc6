# A follower answered through a dead relay for ever

**How it showed.** A box came back from a cut and needed a snapshot, and its site's relay had halted meanwhile. In an earlier measurement, six connected boxes of ten served 25 of 120 enrollments.
An independent review found this bug.

**Cause.** Acknowledgements go back through the relay that brought the last append. A halted box keeps its links, so they were lost there. The leader sends no append until its snapshot is acknowledged,
so the follower never learned of another way. A follower that had reached a later term than its leader answered heartbeats through that relay too.

**Fix.** Snapshots and heartbeats come straight from the leader, and each now ends the use of the relay, until an append comes through one again. A leader that hears nothing sends heartbeats, so no answer stays on a dead route.

**Cost.** In a quiet log, an acknowledgement that follows a heartbeat goes by itself. Not measured. No format changed.

**Test.** `what_came_straight_from_the_leader_is_not_answered_through_the_relay_of_the_last_append`.

**Review.** An independent review found nothing by reading. `simulate --boxes 15 --seed 1500128` passes, though other changes have altered that seed's story.
