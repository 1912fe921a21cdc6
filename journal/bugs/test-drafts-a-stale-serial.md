# Two tests of the simulator drafted an order with a used serial

**How it showed.** After changes that shifted every seed's course, `a_retirement_drops_no_epoch_…` and `a_removal_drops_no_epoch_…` failed: the box refused their last order as `OutOfTurn`.

**Cause.** The box was right. The tests looked every 50 ms whether the previous order was in force, but the simulated custodians learn that only at an inspection, every 100 ms. So it was chance whether they knew the next serial.

**Fix.** The tests wait, within the same five seconds, until the custodians know it too. Their demands are unchanged.
