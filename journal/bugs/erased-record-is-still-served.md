# An erased or changed record was still served

**How it showed.** An independent review killed a site 100 ms after it took ten erasures and resets. The feed reported all ten. Twenty seconds later, tickets from before got every key with the old password.

**Cause.** There were two.

- The fleet finds unfinished writes through the lanes' rows, and step 1 left no row. So a write whose box died before its first fence was finished only by the account's next `open`.
- The feed told of a write at step 1, while lanes compare with the old record until their fences. Even with no fault, a reader could hear of it a commit too soon.

**Fix.** In format 6, step 1 leaves a row in home's own lane. That row is in the blocks, and stays until the write is settled. The feed tells of the write at its settling. The head notes which events are owed, so one that spans the switch is told once.

A write is still answered a commit before it is settled. So a reader's barrier waits until the writes that began before it are settled. A host that holds a settling back then makes the reader fail, and hides nothing.

In format 5 all boxes must go on making the same events. There, a box that has applied step 1 serves the old record no more, and finishes the write when a try meets it. A box that lags can still serve it, until the switch.

| dropped | why |
|---|---|
| A list of unsettled writes in memory | A restart loses those that have left the chain. |
| A harmless fence, sent with each write, to make the row in format 5 | It changes no row that is there already, so a `Forget` that is on its way still drops it. |
| Fencing home at step 1 | Recoveries would lose to writes a commit sooner. |
| Answering only after the settling | It is simpler, but [rivals outwait their deadline](rivals-outwait-their-deadline.md) without the early answer. |

**Cost.** A write's event comes two commits later. A reader's barrier, and a statement's, can wait as long, or about two seconds behind a write whose box has died. A lane that is crowded now holds up its log's resets, deletions and moves as well as attempts.

**What is left.** A box learns which events are owed from the blocks that it replays. If hosts keep one write unsettled until its block has left the chain, and restart the box, its barrier passes. The event still comes with the settling.

**Test.** `a_write_whose_box_died_before_any_fence_is_finished_and_only_then_told`, and the two after it. The simulator checks that home forgets no such row.

## Why format 5 keeps it

A fleet in format 5 may have boxes of 0.2.0, and must be able to go back to them. One of those tells a reader of the write at step 1. Another, which lags, proposes a try to a lane that has no fence yet, rules that it is right, and releases the key. No new box has a say in any of that, and one that ruled otherwise would split the replicas. New boxes cannot even tell of the write later: a reader's cursor is a position that all boxes share, so it would get the event twice or never.

Only the switch ends it. `in_format_5_no_lane_serves_a_record_whose_erasure_has_been_told` is expected to fail.
