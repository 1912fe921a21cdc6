# A detour let one host speak for any seat

**How it showed.** By reading, in an independent review of [detours](partial-partition.md), and then in kernel tests. It was not tried on processes.

**Cause.** A host cannot make a frame, but it can keep one, and send it on a detour in any seat's name. Before, an honest box took a frame only as from the seat at the link's other end.

- An acceptance of an order did not name its seat. One acceptance could be counted for a majority of seats, real or not. The count ends there, the signatures then fail, and the order opens nothing, though the box has left its era.
- An old request to join could displace the request of a box that had restarted, and so keep it from its seat.

Neither could fork a log or give a guess.

**Fix.** An acceptance names its seat, and counts only for that. A request to join that comes by a detour is ignored for 1 s after one that came by that box's own link.

**Cost.** An acceptance is one byte longer, within version 2 of the links. A box whose link fails while it asks for its seat waits up to 1 s more.
A host can still pass off old requests for a box that sends none by its own link. That unseats nobody, but no log is handed to that box meanwhile.

**Test.** `an_acceptance_that_is_sent_on_in_another_seats_name_counts_for_no_other_seat`. For joins, `an_old_request_to_join_that_comes_by_a_detour_does_not_displace_the_boxs_own`.
