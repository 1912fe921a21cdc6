# A revocation ended in success and revoked nothing

**How it showed.** An independent test gave a box a config with single quotes. The stolen gateway stayed linked. `list-boxes` likewise skipped an indented `peers`, and by reading `install-gateway` an indented `site`, and the founding an indented `founders`.

**Cause.** They edited TOML with `sed`, and never looked at the result.

**Fix.** `hushvault config` edits with `toml_edit`, and has the server's own parser check the result, since a server keeps its old list while anything in its file is wrong. A machine's file is replaced only if the new one arrived whole and the old one has not changed. A revocation fails if it has no box or finds no such id. The gateway itself checks what `install-gateway` is about to install.

**Cost.** `hushvault` links the two servers' parsers. A copy of their rules would have drifted, and a check on each machine would fail on the release before.

**Test.** `lists_are_changed_however_a_config_spells_them`, `an_edit_that_would_have_no_effect_fails`, `a_config_that_is_cut_short_on_its_way_replaces_nothing` and `a_gateway_is_given_no_files_on_which_it_could_not_start`.
