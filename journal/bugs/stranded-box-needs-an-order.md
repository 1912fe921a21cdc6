# A stranded box does not come back by itself

**How it showed.** By reading. Custodians sign a reopening, a majority say that they would accept it, and the logs grow before most of them do. A box that did accept has left the era.
It is up and connected, and yet counts for nothing, so 23 boxes of which it is one do not serve. That breaks promise 5. Nothing is lost, and `fleet status` names the box.

**Cause.** Its chip has promised to acknowledge nothing more in the old era, and the order may still carry for all that the chip knows.

**Fix.** **This is still open.** [Asking a majority first](stale-order-strands-boxes.md) has narrowed it to one round trip. A new chip, or `reopen --stranded`, brings the box back, and both need the custodians.
A fix exists on paper, and was not built: once the old era has committed an entry beyond the order's copy, no majority can accept that order, and a chip that saw proof of this could take its promise back.
But the era in a chip would then no longer only rise, and every argument against a rollback rests on that.

**Cost.** None so far.

**Test.** `a_stranded_box_takes_its_seat_again_with_no_order` is expected to fail.
