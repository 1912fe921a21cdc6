# A known typo cost a second guess if an earlier try of it was in doubt

**How it showed.** An independent review lost a recovery with a typo, let the record change, and made the same typo in a change, which was `wrong`. The repeat of the recovery was counted too. By reading, so it was if the record had not changed.

**Cause.** A request looked for [a known typo](a-retyped-typo-costs-again.md) only if it had no attempt to take up.

**Fix.** A repeat whose own try has had no verdict looks too, before it sends a proof. Its try stays in doubt if it can still arrive.

**Cost.** One more recall, in that case alone.

**Test.** `a_known_typo_costs_no_second_guess_though_an_earlier_try_of_it_is_in_doubt`, in Rust and as a case for every client.

**A second cause.** With that fix the review's case said `wrong`, but *outdated*, and a third typing was counted. The try had begun under a ticket for the older record, so its verdict might have been that record's. Any typo after a `prepare` and another device's write was like that.
Such a try is now recalled once before it goes to the new record, which costs one commit. A write that comes during the call still leaves the verdict's record unknown, since a recall would make the try lose more races. Test: `a_typo_that_began_under_an_old_ticket_is_known_too`, and its twin in TypeScript.

**A third.** Another review found that a write's success cleared the known typos, even if it was only the repeat of an older write. They now stay, since each is checked against the version anyway. Test: `a_typo_stays_known_when_an_earlier_write_is_repeated`, and its twin.
