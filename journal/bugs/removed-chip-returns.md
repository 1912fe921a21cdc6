# A late cancellation gave a removed chip its seat back

**How it showed.** An independent review signed `seats --from-here` during an exchange of seats, and submitted it after the exchange had ended. The removed chip got its seat, and the key of the epoch that was begun to shut it out.

**Cause.** A removed seat keeps its chip in the charter, so an order that named the chip passed for one that leaves it in place.

**Fix.** A chip has left once the step that removes it has begun, or once an order has dropped it before it got its vote. Tools and boxes refuse an order that names it, and from format 6 so does each log. `--from-here` starts from the end of a step that has begun.

**Cost.** After a growth is cancelled, its machines need new chips. In format 5 an order still passes if another tool gives it to a box of 0.2.0, or if the step begins while the order is on its way to the log.

**Tests.** `a_removal_can_be_cancelled_only_until_its_step_begins`, and the end of `the_wait_after_a_theft_lasts_while_the_removal_is_queued_and_no_late_order_undoes_that`.

## Beside a box of 0.2.0

An independent tester brought the chip back with today's `order submit`, which left the check to the boxes, and asked an old one too. It now checks first, at no cost.
`in_format_5_no_box_is_offered_an_order_that_brings_a_removed_chip_back` shows that.
The check is seconds old if an admin address is silent. In a fleet with only old boxes, a second tester got the order through in that time.

**Since then.** No box [links with 0.2.0](../one-way-upgrades.md) any more, and the tool gives one no amendment. The code and the tests for such a box have gone. `in_format_5_a_box_proposes_no_order_that_brings_a_removed_chip_back` keeps the check that each box makes.
