# `sign` said that boxes would refuse an order of 0.1.0, and they carried it out

**How it showed.** An independent review signed a `new-chip` order of 0.1.0 after the upgrade. Every `fleet-file` order of that release drew the same false warning.

**Cause.** The report in such a file has no target. It was read as an empty one, in which the seat and the sites were then not found.

**Fix.** The tool gives such a report the target that 0.1.0 had: its seats.

**Test.** `an_order_of_the_first_release_that_boxes_would_take_is_not_said_to_be_refused`.
