# A cut-off move blocked its name for a third fleet's app

**How it showed.** An independent tester cut a move from A to B off, and declared A gone. With the file that names C and B, the enrollment of that same key was `invalid` for good.

**Cause.** The name must first leave B, and no name leaves over a parked copy.

**Fix.** The enrollment is then made in B, which takes only the parked key. `should_move` is true afterwards.

We dropped a `leave` that proves the key. If the copy arrived just before it, it would erase a record that C did not yet have.

**Cost.** Such a key needs one more move.

**Test.** The case `a_key_whose_move_out_of_a_lost_fleet_was_cut_off_enrolls_with_a_third_fleets_file`.
