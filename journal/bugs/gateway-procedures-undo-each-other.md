# The gateways' procedures undid each other

**How it showed.** An upgrade from a folder that predated a rotation dropped the new pass secret, and every call was denied. An upgrade also put back the certificate that had just been renewed. Half a `signed-fleet.json`, as a broken connection leaves it, kept a gateway from starting.
By reading, `passes.json` could be read by every user, a refused install left it and the TLS key in the home folder, and one that was killed could leave `site = 0`.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** [The check](upgrade-replaces-the-pass-secret.md) was content with any shared secret, and files were written in place.

**Fix.** `install-gateway` demands the machine's newest secret, keeps its certificate, sets the site before it copies, and always removes the secrets that it was handed. The runbook has lines for a new certificate, and renames the fleet file into place.

**Cost.** A new secret goes at the end of the list. A certificate is no longer replaced by an install.

**Test.** `an_old_folder_takes_back_no_rotation_and_leaves_no_secret_about`, `upgrading_a_gateway_keeps_its_renewed_certificate`, `a_fleet_file_that_is_cut_short_on_its_way_does_not_replace_a_gateways_own`.
