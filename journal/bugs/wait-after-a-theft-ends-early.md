# The runbook's wait after a theft ended while the stolen chip had its seat

**How it showed.** An independent review removed a stolen box's seat while another was still to be added. The runbook's loop ended at once, in the old epoch.

**Cause.** It searched the prose of `fleet status` for "Seats to remove", which then reads "Seats to add: 9; to remove: 8".

**Fix.** `fleet status --settled` fails until no seat is changing and the rotation is over. The runbook loops on that, and says how to put the removal first. No other procedure searches prose.

**Test.** `the_wait_after_a_theft_lasts_while_the_removal_is_queued_and_no_late_order_undoes_that`.
