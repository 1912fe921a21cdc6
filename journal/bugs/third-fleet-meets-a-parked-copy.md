# A cut-off move blocks its name for a third fleet's app

**Open.**

**How it showed.** An independent tester cut a move from A to B off, and declared A gone. With the file that names C and B, the enrollment of that same key was `invalid` for good.

**Cause.** The name must first leave B, and no name leaves over a parked copy.

**An attempt that failed.** "Mend three faults of calls with two fleets" (a68f5c94) made the enrollment in B instead. An independent tester showed that a broken B could then get any new record, just by saying that it had a copy. We took it back.

We dropped a `leave` that proves the key. If the copy arrived just before it, it would erase a record that C did not yet have.

**Cost.** None, since nothing changed. Enroll with B's own file, or delete the name and start a new generation.

**Test.** `a_key_that_is_parked_for_a_lost_fleet_enrolls_with_a_third_fleets_file` is expected to fail.
