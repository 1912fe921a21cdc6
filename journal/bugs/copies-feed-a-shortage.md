# Bypasses deepened a shortage of CPU

**How it showed.** An independent review confined 45 boxes to two cores for 12 s. They opened hundreds of bypasses with no link cut, and served about a sixth of what they did without bypasses.

**Cause.** A late box looks like a silent link. One complaint has a whole site copy its frames, and the receivers relay and apply both. Nothing bounded how long that went on, so one host's forged complaints could also keep it up for ever.

**Fix.** A box whose tick is late takes no part for a second. One that has sent copies for 30 s takes none for 270 s. [The figures](../bypasses.md#an-independent-review) show what is left.

**Test.** `a_box_that_is_short_of_time_sends_no_copies` and `no_run_of_complaints_keeps_copies_going`.
