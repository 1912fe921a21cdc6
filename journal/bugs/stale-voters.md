# Two leaders committed different entries at one index

**How it showed.** In a kernel test, with honest boxes and lost frames. A box held both entries of a swap of seats, and knew of neither that it was committed.
The voters from before the swap elected it, among them the replaced incarnation, which still ran. It was never seen on processes.
An independent review found this bug.

**Cause.** The `raft` crate changes its voters when it applies an entry, and not when it appends one as the paper does. That is safe only while a node that holds a change knows
that the one before is committed. The append that brings a change always says so. But we took the commit out of a relayed append, to apply it after the sync had begun,
and kept only the highest. A later append with a gap replaced it by a commit that the box could not use.

**Fix.** An append that carries a change of seats keeps its commit, so Raft takes both in one step (`RaftFrame::take_commit`).

**Cost.** A few appends in each swap apply before they sync. Not measured. No format changed.

**Test.** `a_box_that_holds_a_whole_swap_is_not_elected_by_the_voters_from_before_it`. The simulator now reads every acknowledgement, and fails if its sender holds two changes of the leader's term beyond
its commit. That is the condition for the fork, and not the fork itself. Without the fix, 95 of 300 seeds failed on it. The planted bug is `seats-without-their-commit`.

## Every other place where we steer Raft

This is a reading of our code beside that of `raft` 0.7. It found [one more bug](commit-of-an-earlier-era.md).

| what we do | the rule that it bends | why it holds |
|---|---|---|
| Put off any other commit (`postponed_commit`) | A follower takes the leader's commit with the append. | To know of a commit late is safe, but for seats. It is taken only if the entry there has that term. |
| Take a commit from a notice or a batch (`hear_of_commit`) | Only the leader's appends move the commit. | The same index and term mean the same log up to there. **That failed across a rollback, and is mended.** |
| Drop the start of an append (`skip_through`) | The entry before an append must match. | Only entries up to the commit go, and Raft checks the last of them. |
| Give one append to several followers (`readdressed`) | An append is made for one follower. | It is true of the leader's log, and its commit counts only as far as it reaches. A heartbeat, which is not so, cannot be readdressed. |
| Drop appends (`repeats_a_gap`, `is_choked`), hold up a vote (`unless_handing_over`), merge acknowledgements | Every request is answered. | A network may do the same. Only acknowledgements to one leader in one term merge. |
| Set a follower's progress (`presume_followers_are_level`, `doubt`, `Pace`) | `nextIndex` moves by answers. | None of it moves `matched`, which alone commits. |
| Count a silent follower as active (`bear_with_silence`), set the election's timer (`tick`, `hurry`) | Timeouts are random, and a leader without a majority goes. | There are no leases. Every read goes through the log. |
| Send a leader's appends before its own sync, and apply before it | State is stable before it is sent. | The leader counts itself only after its sync, and a commit is a fact about a majority. |
| Answer a heartbeat before a sync | The same. | That answer acknowledges no entry, and we use no read index of Raft's. |
| Keep term and vote in memory | They are on stable storage. | Each start has a new id, which votes only once it is swapped in. An incarnation enters an era once, and `open` keeps its vote. |
| Step down (`step_down`) | A leader goes when it sees a higher term. | The term stays, and so does its vote. |
| Begin an era from a copy, with the order's voters (`open`) | Voters change only through the log. | A majority of chips has left the old era. Every box blanks the same old changes of seats, and none stands without the named copy. |
| Take a copy's start for committed | Only a leader commits. | It lies within the named copy, and a leader commits only by an entry of its own term, which lies beyond. |
| Restore a snapshot late, and make it on demand | A snapshot is installed when it comes. | Raft checks its term when it is restored. Its seats are those of its last entry, and the node does not stand until it is synced. |
| Forget old entries (`trim`) | Only applied entries go. | It stops at a durable checkpoint, which is never past what is applied. |

**Review.** An independent review read `take_commit` and `hear_of_commit` against appends that a host repeats, readdresses or sends by a detour, and found nothing. The models pass, but for the larger ones, which were not run. They share no code with the box.
