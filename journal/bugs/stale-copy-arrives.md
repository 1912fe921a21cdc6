# A move brought an abandoned copy into force

**How it showed.** A move was cut off after its `park`. A later one said `active`, and its own password then gave no key. An independent tester showed that in two ways: the tool of 0.2.0 had parked under a wrong pepper, or the old fleet was rolled back and used the same version for another password.

**Cause.** A copy was known only by its key and the old version. So a second `park` stored nothing, and heard `parked`.

**Fix.** A copy keeps the time and the token of the ticket that parked it. In format 6, a later move's copy replaces it, whether or not the two differ. An earlier ticket's never does, so a replay cannot bring the old copy back. What one token parks within 30 s counts as one move.

| option, on paper | why not |
|---|---|
| Compare the records, and replace or refuse only if they differ | Whoever has an old key could test passwords at no guess. |
| Let the copy's id depend on the password | The voucher would let him test them offline, and a late `park` could evict the copy that it names. |
| Let every `park` replace | Each retry would cost a deletion, and a replay would win. |

**Cost.** A move that follows an abandoned one, or races another phone's, takes a write and a deletion from the budgets, and the feed shows `erased` before `enrolled`. Format 6 has one more step.

**What is left.** A successor in format 5 must rule as 0.2.0 does. And "later" goes by the boxes' clocks, so hosts that had set theirs ahead for the abandoned move can keep its copy.

**Tests.** `a_move_brings_its_own_copy_into_force_and_not_an_abandoned_one_of_the_same_version` and `a_copy_gives_way_to_a_later_moves_and_never_to_a_retry_or_a_replay`.
