# A power cut could spoil an install for good

**How it showed.** With an empty `passes.json` in place, as a power cut can leave it, `install-gateway` refused every later run.
An independent tester found this bug.

**Cause.** The script neither synced its files nor replaced them in one step, and a later run trusts the secrets and the certificate that it finds.
`install` synced the chip, but not the program, the unit or the config, and copies nothing once the chip is there. `provision` did not sync the chip's identity.

**Fix.** `install-gateway` syncs each file and then renames it, and takes an empty one for none. The other two sync all that a later run relies on.

**Cost.** None.

**Test.** `installs_that_a_power_cut_ends_are_finished_by_running_them_again`. It empties the files that were not synced, and cuts no real power. `an_install_that_was_cut_short_is_finished_by_running_it_again` demands the sync of the identity.
