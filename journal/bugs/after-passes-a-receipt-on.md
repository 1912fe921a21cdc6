# `--after` passed one run's receipt on as the next one's

**How it showed.** An independent tester of the clients' fixes found it, by reading. A change was in doubt, with a receipt. A run with `--after` and another new password could not reach the fleet, and printed the same receipt.
A third run then said `changed`, though its password was never sent.

**Cause.** A write takes the mark of the latest from the receipt when it begins, and the second run ended before that.

**Fix.** A run with `--after` takes the mark away as soon as it has asked about the receipt.

**Cost.** With the second run's receipt, the first run's write is reported as an earlier change, even if both runs were the same. The first receipt still gives `changed`.
A receipt holds no secret, so `--after` cannot check that it is given the same password as before: what it reports is the result of the run that printed the receipt.

**Test.** `the_receipt_of_a_run_that_sent_no_change_does_not_give_the_result_of_the_run_before` in `crates/cli/tests/fleet/commands.rs`.
