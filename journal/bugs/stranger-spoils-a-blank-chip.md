# A stranger could spoil a blank chip

**How it showed.** By reading: whoever reached a blank box's admin port could have it found a fleet of their own, and whoever answered at a peer's address could have it join one.

**Cause.** A blank box did not know which fleet it was meant for.

**Fix.** The config can name the fleet. The box then founds none, and takes no other offer.

**What is left.** **This is still open** before the founding, when there is no id to name. The firewall must do. A chip spoiled then costs a new chip and a new charter, and no data.

**Cost.** One more line in the config. Without it, nothing changes.

**Test.** `a_blank_chip_whose_config_names_its_fleet_founds_and_joins_no_other`. `a_stranger_spoils_no_chip_that_waits_for_its_fleets_founding` is expected to fail.
