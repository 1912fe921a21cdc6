# A box that started from saved tables did not check the ledger file beneath them

**How it showed.** It was found by reading, and then reproduced in the simulator: a box with a damaged first block took its seat.

**Cause.** A start reads only the blocks after its tables. The scrub came to the earlier ones after all the records, a day later. Meanwhile the box counted as a copy of blocks that it could not lend,
and a new box is built from nothing else.

**Fix.** The scrub's [first pass](ready-with-holes.md) also hurries through the blocks beneath the tables. At a damaged one the box waits until a peer has supplied it, or a majority of the others has not.
It then goes on asking, reports `damaged_ledger_bytes`, and raises `TooFewCopies`. Such a block no longer stops the scrub of the records.

**Cost.** A restart reads the whole ledger file once, without replaying it. That was not measured.

**Test.** `a_box_that_starts_from_tables_takes_its_seat_only_with_the_ledger_beneath_them`, in `crates/sim/src/records/tests.rs`. The simulator also reads the ledger file of each box that says it is whole.

**Review.** An independent review read this fix. A peer that is too busy to lend blocks counts as one that lacks them, so a box may take its seat, and pass `/ready`, with a damaged block that it could still get. It goes on asking, and reports the damage meanwhile.
