# `up` never started a fleet again once seat 0 had a new chip

**How it showed.** The second `up` failed on that folder.
An independent review found this bug.

**Cause.** It repeated the founding, and expected the founder's chip to sign.

**Fix.** Failing that, it takes any box's signed report for the fleet in `fleet.json`, if the charter is the same.

**Cost.** None.

**Test.** `up_starts_a_fleet_again_whose_first_seat_has_a_new_chip`.
