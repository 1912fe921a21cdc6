# A lost reply beside a second write misled an app

An independent review showed these on real processes.

| how it showed | cause | fix |
|---|---|---|
| After an unheard erasure in the old fleet and an enrollment that was cut off, `resume` said `not_yet`. | A name that arrives with no record is at version 0, which passed for unchanged. | No write replaces version 0, so the result there is `maybe_changed`. |
| After an unheard reset and erasure, Rust's `recover` said `EarlierChange`, though no password was in force. | The guard of the password did not look at what the last write was. | After an erasure the try goes on, and hears `no_account`. |
| An unheard typo cost a second guess once an older write was repeated. | An acknowledged write ended every doubt. | It ends only [those that came before it](../two-fleets-one-history.md). |

The same review found that [a move out of 0.2.0 could be blocked](no-notice-from-0.2.0.md).

**Cost.** None.

**Test.** In the order of the rows: `an_erasure_that_is_done_is_not_awaited_once_the_name_has_moved`, `an_account_that_is_reset_and_erased_unheard_names_no_password`, `a_typo_in_doubt_is_one_guess_though_an_earlier_write_is_repeated`. For the other libraries, the case `a_receipt_that_was_carried_to_the_successor_awaits_no_write_there` has the first, and `histories.py` the rest.
