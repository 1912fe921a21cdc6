# A stranger could spoil a blank chip

**How it showed.** By reading: whoever reached a blank box's admin port could have it found a fleet of their own, and whoever answered at a peer's address could have it join one.
An independent review found this bug.

**Cause.** A blank box did not know which fleet it was meant for.

**Fix.** The config can name the fleet. The box then founds none, and takes no other offer.

Before the founding there is no id, nor even a charter, since that needs the chips. So the config names the custodians, as `founders`. A blank chip then takes only a charter that they have all signed, and only from a chip that it seats.
Every member keeps those signatures, and shows them in its welcome. The shipped config has an empty list, which takes nothing until it is filled in. `up` and `lay-out` fill it in.

A chip that the charter does not seat cannot check who offers it. So a chip for a `new-chip` order still wants `fleet`, as the founding's page says.

**Cost.** Two more lines in the config. A release does not start on a config with neither; only the lab's programs do. Chips are at format 2, for the signatures.

**Test.** `a_blank_chip_whose_config_names_its_fleet_founds_and_joins_no_other`, `a_stranger_spoils_no_chip_that_waits_for_its_fleets_founding` and `a_welcome_shows_who_founded_the_fleet_and_no_stranger_can_name_them`.

**Review.** An independent review founded and opened five boxes by the founding's page, with `ssh` and `scp` stubbed. But one mistyped custodian made its `sed` delete the line `founders`, for good, and the loop then installed boxes with no protection.
The page now stops there, which `the_founding_loop_may_be_run_again` checks, and a release refuses such a config (`a_release_takes_no_config_that_would_let_a_blank_chip_join_any_fleet`).
The signatures were also read in a way that took any error for an empty list, to suit earlier chips. The chip's format has risen instead.
