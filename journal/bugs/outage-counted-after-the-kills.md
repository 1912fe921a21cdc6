# A benchmark's record could miss a short outage

**How it showed.** At a load average of 150, `five_boxes_keep_the_promises_under_every_attack_and_every_fault` failed once. It kills all five boxes for a second, and its history had no span without a majority.

**Cause.** By reading: the fault freezes all its boxes, and then kills them in turn, waiting for each to end. The span began only after the last. If that took most of the second, nothing was left to record, and promise 6 went unchecked.

**Fix.** The span begins once all are frozen, as it already did for a pause. The test is unchanged, and the check covers more calls.

**Cost.** None.

**Test.** The same test. With a delay of 200 ms added to each kill, it fails without the fix and passes with it.

**Review.** An independent tester read the change, and found the test at least as strict: the checker uses a span only to forbid answers.
