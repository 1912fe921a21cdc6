# Two tests of forks could run for ever

**How it showed.** `a_fork_with_a_reopening_of_its_own_is_no_better` was still running after six minutes. Four logs had thousands of entries, and log 2 had five.

**Cause.** The test lengthens the logs by asking for the status of 30 people, with no deadline. Homes depend on the fleet's secret, and in one fleet of 160 some log is home to none of them.

**Fix.** Each round also asks for ten new names, and the test fails after a thousand rounds. Its assertions are the same.
