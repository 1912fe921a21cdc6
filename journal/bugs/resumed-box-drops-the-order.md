# A box that had just resumed dropped a reopening's order

**How it showed.** A leader was paused, the other boxes restarted, and an order came within a second of its resuming. Four chips accepted, but one log stayed shut, in 3 of 4 rounds. `reopen` advised leaving out the box with the longest copy.
Nothing was lost, and a second order opened the vault. An independent tester of the operator's tools saw it once, and another repeated it.

**Cause.** The frames that had waited for that box made it seem in touch. It appended an entry beyond the order's copy, so its chip refused. It followed the order all the same, since only it had that copy. But a box that is seated and in touch forgot any order at its next tick.

**Fix.** Such a box keeps an order for a later era for 5 s, which is longer than it can seem in touch.

**Cost.** For those 5 s it follows no other order of that era or an earlier one. Its chip can still accept one.

**Test.** `a_box_that_has_just_resumed_opens_the_copy_that_only_it_has` in `crates/sim/src/records/tests.rs`.
The tester's script now opens the vault with one order.
