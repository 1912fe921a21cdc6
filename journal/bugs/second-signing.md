# A reopening fails if the only box with the freshest copy dies after the signing

**This is open** for a box that dies, where the fix that we built lost a key. For one that restarts it is mended, but for a bare majority of stand-ins, and [one case on TPMs](../../docs/runbook.md#for-custodians).

**How it shows.** An independent review cut the power under load, one box 50 ms after the others. That box died once the order was signed. The other four held every commit, and needed a second signing.

**Cause.** An order allows no older copy than the freshest that its signers were shown, uncommitted tail included.

**What was tried.** We had the order name each log's second freshest copy. The case above then opened on one signing. So did this one, on three boxes:

1. With one box away, an enrollment is acknowledged, and the power fails before any journal records the commit.
2. One of its two boxes is restored from an image. The other pauses for 12 s after the signing.

The vault opened without that box, and the account was gone. Unchanged, it waits, and the key is served.

To the boxes that answer, the two cases are the same: one box showed more than they have, and is silent. Only people can know whether it is dead, and whether a machine was restored. The second signing is where they say so. We kept the refusal.

**Test.** `an_order_outlasts_the_only_box_that_showed_an_uncommitted_tail` is expected to fail.

## A restart

**How it showed.** Since [orders name incarnations](../orders-name-incarnations.md), one restart voided an order that was signed for a bare majority, or that rested on that box's copy. Release 0.2.0 opened then. An independent test showed that.

**Fix.** [A box that has restarted takes part,](../substitutes.md) and may supply the copies. On TPMs it also counts toward the majority, beside most of those that the order names.

**What failed.** In `482419d6` it counted on stand-ins too, and an independent review lost keys. An order named boxes 0 to 2, and two of them were cut off. Another order opened the vault with boxes 2 to 4, which served. Box 2 then came back from an old image, and the first order opened the old copies.
To the two that were cut off, and to any number of restored machines, that is bit for bit a restart. So stand-ins cannot both outlast it and refuse a superseded order, and we kept the refusal.

**Cost.** None.

**Tests.** `on_tpms_an_order_for_a_bare_majority_outlasts_a_restart_of_any_one`, `one_restart_does_not_void_an_order_for_a_vault_that_is_half_open`, `substitutes_count_only_on_tpms_beside_most_of_those_named_and_on_the_copies_that_were_shown` and `a_box_that_has_accepted_a_substitute_takes_no_other_in_that_seat_under_that_order`. `on_stand_ins_an_order_for_a_bare_majority_outlasts_a_restart` is expected to fail.

**A second restart on TPMs** voided the order too, since the others had pinned the first substitute. [They no longer do.](../substitutes.md#pins-on-tpms) The test is `on_tpms_an_order_outlasts_a_substitute_that_restarts_again_during_a_ballot`.
A substitute with a longer copy than the order shows still does not count, since the vault may have gone on.

`a_box_without_marks_counts_in_no_reopening_until_it_has_served_again` failed once with no ballot drafted, and was given a longer wait. It cuts off two boxes, and its order named their copies too. With the other three paused for a second before the power cut, those two alone had a last entry, and it failed in three runs of three. So it met this bug.
It has its old timing back, and its order names the copies of the three. With the same pause it then passed three of three.

**Since boxes vote when [present](../presence.md),** an order no longer waits for a reading of the disks, so a restart has seconds in which to void it after the signing, where it had minutes. We looked again at the cases above, and found none that is safe to allow.

## The box that opened a copy restarts

**How it showed.** Two of the simulator's storms once could not reopen, and neither came again. So we wrote a test that does nothing but restart a minority at any moment of a reopening. Storms stop doing that once the new era has an entry. Of 1,200 seeds, three stayed closed.

**Cause, in one of them.** One box alone had the named copy of a log. It opened that, won the log, synced its first entry, and restarted before any other box had the copy. The rest could not stand in that log. Its own five logs had each begun the new era, so it refused the order as spent, and so would any opener have refused a ballot with its copies.

**Fix.** Such a box takes the order while a majority of those named are still waiting. If no other ballot can be drafted, its copies count as those that the order shows, with which its journal still begins.

No rule of safety has changed. Its chip's marks are beyond any ballot that the order allows, so it accepts none, and the named majority's chips judge the copies as ever. A faulty box could always have drafted this ballot.

We did not let the three that had their votes begin a new era without the order. They would have used an older copy than the custodians were shown, which is how our first fix lost a key.

**Cost.** The vault opens with the next ballot, 10 s later. That box may not find the order's copy if the first ballot named a later one, or if its journal has filled a segment since. A second signing is then still needed.
Only the simulator's tiny segments fill in a closed vault, as one did in 200 seeds, so the test has the usual size.

**The other two** were on stand-ins, where the only box with a copy restarted twice. The others had accepted its first substitute, and [take no second.](../substitutes.md#pins-on-tpms) By reading, two boxes that restart one after the other can meet the same rule, as one of 800 later seeds seems to have. So on stand-ins the test restarts boxes at one moment only.
Substitutes have since stopped counting there, so on paper it would be enough to refuse a ballot that gives such a seat back to a *named* incarnation. We left that unbuilt: it is a rule of safety that the model does not cover, and stand-ins are not for real keys.
The two storms were not replayed. By their reports, in each a named chip refused the order while others restarted, which can leave too few of the named.

**Test.** `one_signing_outlasts_restarts_of_any_minority_at_any_moment`, on stand-ins and on TPMs. It now aims at that moment, and meets it in about one seed of twelve.

## `submit` failed, and the vault opened

**How it showed.** An independent tester saw it in mid-upgrade. We reproduced it in two ways, with three boxes of 0.2.0 and two later ones, of which some restarted after the signing.

**Cause.** Boxes of 0.2.0 carry an order out whoever has restarted. `submit` gave up at once when it saw too many restarts, or when a later box objected that too few chips had a say. But that objection is to one ballot, and not to the order.

**Fix.** Only an objection that holds for every ballot ends the wait. After too many restarts, `submit` watches for 5 s whether the vault opens. Both cases then succeeded on real processes.

**Cost.** Those two errors come 60 s and 5 s later.

**Test.** `a_lapsed_reopening_is_not_called_a_failure_as_the_vault_opens`. The objection needs both releases, and has no test in CI.

## A power cut while a seat is added

**This is open.** An independent tester found it, in about one try of ten. Three seats were becoming four, and one old box stayed down.

**Cause.** Some logs already needed the new chip's acceptance. In log 0 it had no vote, and the longest copy. The first ballot named that copy, from which nobody could lead, and opened the other four logs. The second did without it, so the new chip refused, and one of those four stayed closed.
Every copy then had an entry of the order's eras. A third ballot would have worked, but the order was spent. A second signing opens the vault, and nothing is lost.

| considered, and not built | against |
|---|---|
| Name the shorter copy at once. | The new chip refuses it, and four logs need that chip. |
| Spend an order only once all five copies end in one era. | A later order that half succeeds would revive it, and 0.2.0 would rule otherwise. |
| Have chips accept each log by itself. | It changes what chips sign, and the proof. |

**Test.** `an_order_outlasts_two_ballots_that_each_left_another_log_closed` is expected to fail. It has only the last step.

## A reopening that is too slow

**This is open,** and is the same gap. An independent review met it on three emulated hosts, so starved that each log took 3 s to open. The first ballot ran out after 12 s. Under the second, two boxes had leaders in all logs when it too ran out. No chip accepted a third, and `submit` gave up.

Afterwards one chip had marks of the second ballot's era in five logs, one in four, and one in none. So, by reading, the order was spent, and only one box had served, where a renewal needs a majority. A second order opened the vault with nothing lost, though we had cut the power in between. 101 simulator seeds with slow journals did not reproduce it.

## Older releases

No box [links with 0.2.0](../one-way-upgrades.md) any more, and the tool gives one no amendment. The code and the tests for such a box have gone.
