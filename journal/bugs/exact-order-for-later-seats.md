# An exact order was drafted for seats that no ledger showed yet

**How it showed.** In seed 11 of the simulator's resizings on TPMs, the power failed just after a step from six seats to five was committed. Three chips were exact. The order was exact too, and no box drafted a ballot.

**Cause.** The ceremony was given the five seats, of which three are a majority. The boxes' ledgers still had six.

**Fix.** In mid-step, an order is exact only if enough chips are, both before the step and after it.

**Cost.** Such an order gives up exactness, though the seats that remain would not need that.

**Test.** `fleets_change_their_seats_under_faults_and_no_old_fleet_reopens`.
