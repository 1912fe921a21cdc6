# The statement of stand-ins hid a reopening that gave up exactness

**How it showed.** Custodians were told that the statement would count their order for good, and `statement verify` did not mention it. An independent tester found this bug.

**Cause.** The count was printed only for TPMs. Stand-ins that are copies now take such orders too.

**Fix.** It is always printed.

**Cost.** None.

**Test.** `the_statement_of_stand_ins_counts_a_reopening_that_gave_up_exactness`.
