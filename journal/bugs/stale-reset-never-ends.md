# A repeated reset on an erased account never got an answer

**How it showed.** A reset ended `unknown`, another device erased the record, and the vault was reopened. Every repeat of the reset then ended `unknown` at its deadline, where `no_account` was due: 8 of 8, in both clients.
An independent tester of the promises found it.

**Cause.** After `no_account` a client sends the reset's last `finish` again, to hear whether it came before the erasure. A box answered a reset under an old ticket with `again`. With no record there is no new ticket, so the client went round.

**Fix.** Under an old ticket a reset hears what became of it, as a try does.

**Cost.** Such a `finish` waits for one commit. No format changed.

**Test.** `a_ticket_from_another_era_or_long_ago_compares_nothing_but_still_asks_what_became_of_its_try` in `crates/kernel/src/calls/tests.rs` now has a reset too. In the tester's script all 8 hear `no_account`.

**Review.** A second tester repeated 144 resets across reopenings, after erasures, enrollments, deletions and changes. Every answer was right.
