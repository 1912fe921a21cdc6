# A lost reply beside a second write can mislead an app

**Open.** An independent test showed this on real processes. No fix has been tried.

| how it shows | cause |
|---|---|
| After an unheard erasure in the old fleet and an enrollment that is cut off, `resume` says `not_yet`. | A name that arrives with no record is at version 0, which passes for unchanged. |
| After an unheard reset and erasure, Rust's `recover` says `EarlierChange`, though no password is in force. | `judge_before_a_try` skips the trace. |
| An unheard typo costs a second guess once an older write is repeated. | `start_afresh` settles later tries that are in doubt. |
| If a move out of a fleet on 0.2.0 is cut off and the key is replaced, each later move is `invalid`. Upgrade the old fleet first. | The successor gives up a parked copy only for a notice, which 0.2.0 cannot make. |

**Test.** These are expected to fail, in the order of the rows: `an_erasure_that_is_done_is_not_awaited_once_the_name_has_moved`, `an_account_that_is_reset_and_erased_unheard_names_no_password`, `a_typo_in_doubt_is_one_guess_though_an_earlier_write_is_repeated`. The last row has none, since it needs boxes of 0.2.0.
