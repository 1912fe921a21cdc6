# A token with no scope could send a name nowhere, and a list was no scope

**How it showed.** An independent review found both by reading. A token without the claim had `move`, so it could [end a name beyond deletion](sign-in-sends-a-name-nowhere.md) in a fleet with no successor. A `scope` that was a JSON list was denied for its words.

**Fix.** From format 6 on, a name leaves only with a token that states `move`. A list of words counts as those words.

**Left as it is.** Such a token still deletes. It can lock any name by ten wrong tries, which ends the same way, so to refuse it would break released account services and protect nobody. A token that does state `move` can name any destination, since a box sees only a hash. Deleting that name in the successor lets its person start again.

**Cost.** An account service that states no scope must do so for an old fleet in format 6. A library cannot tell the format, and an independent test found that it then spent a guess and parked a copy before the denial. With such a token it now first sends a `leave` from a version that no account has.

**Test.** `only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force`, and `a_scope_that_is_not_a_string_or_list_of_known_words_allows_nothing`.

**Still open.** `a_name_that_is_sent_to_a_fleet_that_nobody_named_can_be_deleted` is expected to fail. Custodians could name the successor, as they do the predecessor.
