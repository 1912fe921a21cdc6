# A stranded box does not come back by itself

**How it showed.** By reading. Custodians sign a reopening, a majority say that they would accept it, and the logs grow before most of them do. A box that did accept has left the era.
It is up and connected, and yet counts for nothing, so 23 boxes of which it is one do not serve. That breaks promise 5. Nothing is lost, and `fleet status` names the box.

**Cause.** Its chip has promised to acknowledge nothing more in the old era, and the order may still carry for all that the chip knows.

**Fix.** [Chips now promise before any copy is named](../freeze-then-choose.md), so a log that grows strands nobody. If a box is stranded all the same, the boxes that have served since they started begin a later era, with no order.
The era in a chip still only rises.

**Cost.** That holds calls up for as long as a reopening takes.

**Test.** `a_stranded_box_takes_its_seat_again_with_no_order`, `a_stranded_box_opens_no_vault_whose_majority_has_restarted`, and the model's `RENEWAL`.
