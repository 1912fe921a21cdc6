# A stranger could spoil a blank chip

**How it showed.** By reading: whoever reached a blank box's admin port could have it found a fleet of their own, and whoever answered at a peer's address could have it join one.

**Cause.** A blank box did not know which fleet it was meant for.

**Fix.** The config can name the fleet. The box then founds none, and takes no other offer.

Before the founding there is no id, nor even a charter, since that needs the chips. So the config names the custodians, as `founders`. A blank chip then takes only a charter that they have all signed, and only from a chip that it seats.
Every member keeps those signatures, and shows them in its welcome. The shipped config has an empty list, which takes nothing until it is filled in. `up` and `lay-out` fill it in.

A chip that the charter does not seat cannot check who offers it. So a chip for a `new-chip` order still wants `fleet`, as the founding's page says.

**Cost.** Two more lines in the config. A config with neither has no protection.

**Test.** `a_blank_chip_whose_config_names_its_fleet_founds_and_joins_no_other`, `a_stranger_spoils_no_chip_that_waits_for_its_fleets_founding` and `a_welcome_shows_who_founded_the_fleet_and_no_stranger_can_name_them`.
