# A box that had just resumed dropped a reopening's order

**How it showed.** A leader was paused, the other boxes restarted, and an order came within a second of its resuming. Four chips accepted, but one log stayed shut, in 3 of 4 rounds. `reopen` advised leaving out the box with the longest copy.
Nothing was lost, and a second order opened the vault. An independent tester of the operator's tools saw it once, and another repeated it.

**Cause.** The frames that had waited for that box made it seem in touch. It appended an entry beyond the order's copy, so its chip refused. It followed the order all the same, since only it had that copy. But a box that is seated and in touch forgot any order at its next tick.

**Fix.** Such a box keeps an order for a later era for 5 s, which is longer than it can seem in touch.

**Cost.** None now. For a while a box counted for two orders of an era at most, and with [three at once](rival-orders.md) could lose the first.

**Test.** `a_box_that_has_just_resumed_opens_the_copy_that_only_it_has` in `crates/sim/src/records/tests.rs`.
The tester's script now opens the vault with one order.

**Review.** A second tester found that the fix had brought a bug. If the vault closed within those 5 s, a box kept a lapsed order for good, and did not follow the next, which has the same era.
It now follows both: `an_order_that_has_lapsed_does_not_hide_the_next_of_its_era_and_one_that_has_carried_stays`.
That tester's script then opened the vault in 4 of 4 runs, against 0 of 2. One more run failed in its set-up, since its first order did not lapse.

A third tester found that a losing order could then displace the one that was carrying, which kept the vault closed in 3 of 4 runs. A box now [counts for each of them](rival-orders.md):
`of_two_orders_for_one_era_a_box_follows_the_one_that_carries_though_the_other_came_last`.
A fourth tester reran all three scripts, and the vault opened every time.
