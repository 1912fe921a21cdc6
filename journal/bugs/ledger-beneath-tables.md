# A box that started from saved tables did not check the ledger file beneath them

**How it showed.** It was found by reading, and then reproduced in the simulator: a box with a damaged first block took its seat.
An independent review found this bug.

**Cause.** A start reads only the blocks after its tables. The scrub came to the earlier ones after all the records, a day later. Meanwhile the box counted as a copy of blocks that it could not lend,
and a new box is built from nothing else.

**Fix.** The scrub's [first pass](ready-with-holes.md) also hurries through the blocks beneath the tables. At a damaged one the box waits until a peer has supplied it, or a majority of the others has not.
It then goes on asking, reports `damaged_ledger_bytes`, and raises `TooFewCopies`. Such a block no longer stops the scrub of the records.

**Cost.** A restart reads the whole ledger file once, without replaying it. That was not measured.

**Test.** `a_box_with_a_damaged_segment_takes_no_seat_while_its_peers_are_slow_to_lend`, in `crates/sim/src/records/tests.rs`. The simulator also reads the ledger file of each box that says it is whole.

**Review.** An independent review read this fix. It found that a peer which was too busy to lend blocks counted as one that lacked them, so a box could take its seat, and pass `/ready`, with a damaged block that it could still get.
A busy peer now says so, and does not count. And as with a record, the box fails `/ready` until every other box has denied the block. So while peers are busy, such a box waits longer for its seat.
The tests are `a_peer_that_is_too_busy_to_lend_a_page_does_not_count_as_lacking_it` and `a_box_that_lacks_a_page_is_not_whole_while_an_absent_box_might_have_it`.
A second review read those changes. A host can deny a block only once, and an unasked `Busy` only makes the box ask sooner.
