# A test met its own lock on a chip's file

**How it showed.** In one run of `.ci/run`, on a busy machine, `a_stand_in_that_last_served_elsewhere…` failed in its set-up with `Held`. It then passed 24 runs on its own.

**Cause.** It opens one file as a chip several times, and allowed no wait for the lock. No box has that file. We infer that another test had just forked: such a child shares the lock until it runs its program.

**Fix.** That test and two others that open a chip now wait for the lock, as a box does. No fault, limit or assertion changed.

**Cost.** None.

**Test.** None makes the race happen.
