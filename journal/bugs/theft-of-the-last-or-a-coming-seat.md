# The steps after a theft failed for two kinds of seat

**How it showed.** An independent tester followed the runbook. For the last seat, the wait never ended. For a box that still waited for its seat, the removal was refused as one of a vacant seat, and the stolen chip got the next epoch's key.

**Cause.** Only the lower seat of a pair dials, and the steps gave nobody the new address. And `--remove` looked at the target from which `--from-here` had just dropped that seat.

**Fix.** The steps run `list-boxes`. Removing a seat that `--from-here` has dropped is no error, and the order retires its chip.

**Cost.** None.

**Test.** `a_stolen_box_is_retired_and_every_disk_is_rewritten_under_a_key_that_it_lacks` and `the_order_after_a_theft_retires_a_chip_that_still_waits_for_its_seat`.
