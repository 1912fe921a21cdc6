# A test read a count before a held try was tallied

**How it showed.** `.ci/run` found it. Just after the kept fleet of 0.1.0 had opened, a recovery of `held-33` said that 10 guesses were left, and not 9. It did not recur in 32 runs.

**Cause.** That fleet was stopped with a wrong try that was held, but neither tallied nor answered. Boxes tally such a try after about 1.5 s of service. Until then a right try may come before it, and the test did not wait.
The damaged records play no part. An undamaged copy that was asked for that account at once said 10 in three runs of eight. In all eight it then tallied the try, and every box said 9.

**Fix.** The test first demands the release's totals, which include that tally. So it now also shows that damaged boxes tally the try with no call to prompt them.

**Cost.** The test takes about two seconds longer.

**Test.** `boxes_that_each_lack_another_record_of_that_release_mend_each_other`.
