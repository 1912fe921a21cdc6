# A box that had just resumed dropped a reopening's order

**How it showed.** A leader was paused, the other boxes restarted, and an order came within a second of its resuming. Four chips accepted, but one log stayed shut, in 3 of 4 rounds. `reopen` advised leaving out the box with the longest copy.
Nothing was lost, and a second order opened the vault. An independent tester of the operator's tools saw it once, and another repeated it.

**Cause.** The frames that had waited for that box made it seem in touch. It appended an entry beyond the order's copy, so its chip refused. It followed the order all the same, since only it had that copy. But a box that is seated and in touch forgot any order at its next tick.

**Fix.** Such a box keeps an order for a later era for 5 s, which is longer than it can seem in touch.

**Cost.** None now. For a while a box counted for two orders of an era at most, and with [three at once](rival-orders.md) could lose the first.

**Test.** `a_box_that_has_just_resumed_opens_the_copy_that_only_it_has` in `crates/sim/src/records/tests.rs`.
The tester's script now opens the vault with one order.

**Review.** A second tester found that the fix had brought a bug. If the vault closed within those 5 s, a box kept a lapsed order for good, and did not follow the next, which has the same era.
It now follows both.
That tester's script then opened the vault in 4 of 4 runs, against 0 of 2. One more run failed in its set-up, since its first order did not lapse.

A third tester found that a losing order could then displace the one that was carrying, which kept the vault closed in 3 of 4 runs. A box now [counts for each of them](rival-orders.md).
A fourth tester reran all three scripts, and the vault opened every time.

**Since.** Boxes follow ballots now, and the tests of those two have gone. See `a_box_follows_only_the_first_ballot_that_names_it`.
