# An older app's second `park` ended the wait, and an order then lost the key

An independent review found this bug, before any release had it.

**How it showed.** An app of 0.3.0 moves a record to a fleet on TPMs, and is told to come again later. It tries again two seconds on, with a new token, hears `parked`, and has the old fleet erase its record. An order in the new fleet then undoes the copy. The key is in neither fleet.

**Cause.** A later ticket's copy [replaces the earlier one](stale-copy-arrives.md#what-is-left), and was meant to keep its date. The code read that date after the eviction, which clears it. A copy with no date passes for one from before format 7, which no order can undo. The model has the rule as it was meant, and no test looked at a second ticket's answer.

**Fix.** The date is read first.

**Tests.** `on_tpms_a_copy_that_replaces_its_like_waits_as_long_as_that_would_have_and_needs_no_deletion` in the kernel, and `so_does_one_that_an_older_app_tries_to_move_twice` on software TPMs.
