# `--after` without credentials printed no receipt

**How it showed.** An independent tester of the clients found it. A change was in doubt, and a run with `--after` had no usable credentials. It gave `denied` and no receipt, so a script that keeps only the latest would next repeat the change blindly.

**Cause.** The receipt came from the `Account`, and none is made for such credentials.

**Fix.** The run passes on the receipt that it was given, [without the mark of the latest](after-passes-a-receipt-on.md).

**Cost.** The Rust `Client` has one more function.

**Test.** `the_receipt_of_a_run_that_sent_no_change_does_not_give_the_result_of_the_run_before` in `crates/cli/tests/fleet/commands.rs` now has such a run too.
