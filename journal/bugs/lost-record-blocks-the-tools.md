# For one missing record, `fleet status` said that the vault did not serve

**How it showed.** Four boxes of five lacked one record, and the fifth was down. Everyone else was served, but `fleet status` failed and blamed the network, and `fleet restart` refused to start the fifth, with no reason.
An independent tester of the operator's tools found it.

**Cause.** One count, of the boxes that serve and hold every record, decided both whether the vault serves and whether a box may go.

**Fix.** `fleet status` counts those that serve apart, and succeeds. `fleet restart` still refuses, since its command might empty the disk with the last copy. Both say so, and that `systemctl start` is the way.

**Cost.** None. `--json` has the new field `serves`.

**Test.** `a_vault_that_lacks_a_record_serves_but_no_command_is_run_on_the_box_that_has_it`.
