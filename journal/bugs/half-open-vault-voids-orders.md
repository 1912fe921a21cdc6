# A vault that is half open voids orders

**How it showed.** The power failed during a change of custodians. Log 0 refused the first reopening, and the other four logs carried it out. The second order was void if it was proposed within a second, or if a box restarted before it was submitted.
`submit` then said that machines had been restored from images. It said the same of `--stranded` under load, and of a repeated `submit` after a rolling restart. An independent tester of the operator's tools found it.

**Cause.** The open logs elect leaders and seat boxes, and so grow. `order propose` took logs that had no leader yet for still ones. `submit` had one message for every commit beyond the order's copies.

**Fix.** `order propose` waits its 10 s whenever a log has refused the last order. If a box that the order names has such a commit, `submit` says that the order has lapsed. It refuses as before, and the next draft checks every box's commits again.
If a majority serves in the order's era or a later one, and no box that it names has served there, `submit` fails, and says that the vault needs no order.

**Still open.** A restart between the draft and `submit` voids the order, and costs one more signing. Nothing is lost. A box that keeps restarting must be stopped.
Leaders could seat nobody while most boxes do not serve, but a fleet whose boxes lack seats in different logs would then never serve again. Nor would that help if the box that restarts is a leader, since an election adds an entry too.

**Cost.** A proposal after a refused order takes 10 s.

**Test.** `no_reopening_is_drafted_while_the_logs_that_the_last_one_opened_are_electing`, `a_commit_since_the_draft_is_not_blamed_on_restored_machines` and `a_reopening_that_names_no_running_box_is_neither_called_carried_out_nor_a_rollback`.
`one_restart_does_not_void_an_order_for_a_vault_that_is_half_open` is expected to fail.

**Review.** At first `submit` succeeded whenever the vault served in the order's era. An independent tester then had it say "carried out" of a void order, of an unsigned one, and of another fleet's. That is undone, and the third test shows it.
Another found that `submit` had always said so of a void order, if a box that it names had followed a rival. If no box takes the order, it now says only that the vault was open already: `a_reopening_may_be_submitted_again`.
A third had a box that was cut off take the void order. A fourth also paused two boxes. So it says the same if any box that the order names had already committed in that era. Only those testers' scripts show these two cases.
