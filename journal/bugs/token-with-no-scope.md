# A token with no scope could send a name nowhere, and a list was no scope

**How it showed.** An independent review found both by reading. A token without the claim had `move`, so it could [end a name beyond deletion](sign-in-sends-a-name-nowhere.md) in a fleet with no successor. A `scope` that was a JSON list was denied for its words.

**Fix.** From format 6 on, a name leaves only with a token that states `move`. A list of words counts as those words.

**Left as it is.** Such a token still deletes. It can lock any name by ten wrong tries, which ends the same way, so to refuse it would break released account services and protect nobody.

**Cost.** An account service that states no scope must do so for an old fleet in format 6. A library cannot tell the format, and an independent test found that it then spent a guess and parked a copy before the denial. With such a token it now first sends a `leave` from a version that no account has.

**Test.** `only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force`, and `a_scope_that_is_not_a_string_or_list_of_known_words_allows_nothing`.

**Second fix.** A token that stated `move` could still end any number of names, since a box sees only a hash of the destination. Custodians now order `successor`. Until then no name leaves a production fleet, and in any other each that leaves costs a deletion. Afterwards a name with no record leaves only for that fleet. Whoever holds a record's key can still send it astray, and deleting the name in the successor then lets its person start again.

| dropped | why |
|---|---|
| Let a name that has left be deleted | The old fleet would say `locked` of a key that is alive in the new one. |
| Charge every move as a deletion, with no order | Custodians would have to grant a deletion for each account, which an insider could spend on keys. |

**Its cost.** One more signing for a move, and format 6.

**Its test.** `a_lock_from_a_fleet_that_nobody_named_or_a_move_to_one_costs_a_deletion`, and `a_production_fleet_lets_a_name_leave_only_for_the_successor_that_its_custodians_named`.
