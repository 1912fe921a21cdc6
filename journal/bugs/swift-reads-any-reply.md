# Swift read a reply of any length

**How it showed.** `URLSessionStack` went on reading a reply that was said to have a gigabyte. So one gateway could fill the app's memory.
An independent review found this bug.

**Cause.** It used `URLSession.data(for:)`, which keeps the whole body.

**Fix.** It stops after 64 KiB, the size of the largest fleet file. On Linux a delegate cancels the task. On Apple's systems it reads `bytes(for:)`, which Linux lacks, so **that branch has never been compiled**.
One delegate set on the task would have served both, but Swift 6.0 on Linux never calls it.

**Cost.** None known.

**Test.** `the_stack_that_we_ship_does_not_wait_for_the_end_of_a_long_reply` in `clients/cases/native.py`.
