# A refused move left a copy that blocked its name

**How it showed.** In an independent review, the reply to a `park` was lost, and the move said `refused`. The person erased her backup. Once the app named only the new fleet, each enrollment of a new key was `invalid`.

**Cause.** No step of a move was ever in doubt. And only another move or an enrollment ended a parked copy, since the new fleet cannot know whether it is the last.

**Fix.** A call whose `park` or `leave` has left the phone ends `unknown`. That covers an enrollment too, where an independent test found the same. When the old fleet says that a name has no record, the phone carries its [notice](../two-fleets-one-table.md) to the new one, which discards the copy.

**Cost.** Such an answer comes four round trips later, and at most 3 s. A discard needs format 6, and draws on the budget for deletions.

**Test.** `a_copy_is_discarded_only_once_its_own_predecessor_is_past_it`, the case `a_move_that_may_have_parked_a_copy_in_the_successor_is_not_refused`, and the rows with `park` in `clients/cases/two_fleets.py`.
