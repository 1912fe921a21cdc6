# A voter that was catching up made an open vault look closed

**How it showed.** One box of three came back from a pause while another restarted. `fleet status` said that the vault was closed, and advised a reopening. An independent review found this bug.

**Cause.** A voter that catches up by blocks has a ledger ahead of its log. It then signed that it had no vote.

**Fix.** The status says whether Raft has the box as a voter. `fleet status` also says when the vault only waits for boxes to catch up.

An exact reopening beside a live majority loses nothing, since a chip that has promised acknowledges no more, and any two majorities meet.

**Cost.** None.

**Test.** `a_voter_that_catches_up_by_blocks_never_says_that_it_has_no_vote`.
