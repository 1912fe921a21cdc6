# A vault that is half open voids orders

**How it showed.** The power failed during a change of custodians. Log 0 refused the first reopening, and the other four logs carried it out. The second order was void if it was proposed within a second, or if a box restarted before it was submitted.
`submit` then said that machines had been restored from images. It said the same of `--stranded` under load, and of a repeated `submit` after a rolling restart. An independent tester of the operator's tools found it.

**Cause.** The open logs elect leaders and seat boxes, and so grow. `order propose` took logs that had no leader yet for still ones. `submit` had one message for every commit beyond the order's copies.

**Fix.** At first `order propose` waited for the logs to stand still, which a restart before `submit` still defeated. Now [an order names no position but a least one](../freeze-then-choose.md), and is good until all five logs have begun a new era.

**Cost.** See that entry.

**Test.** `one_restart_does_not_void_an_order_for_a_vault_that_is_half_open` and `a_reopening_that_is_spent_or_unsigned_is_neither_called_carried_out_nor_a_rollback`.

**Review.** At first `submit` succeeded whenever the vault served in the order's era. An independent tester then had it say "carried out" of a void order, of an unsigned one, and of another fleet's. That is undone, and the second test shows it.
Another found that `submit` had always said so of a void order, if a box that it names had followed a rival. If no box takes the order, it now says only that the vault was open already: `a_reopening_may_be_submitted_again`.
A third had a box that was cut off take the void order. A fourth also paused two boxes. So it says the same if any box that the order names had already committed in that era. Only those testers' scripts show these two cases.
