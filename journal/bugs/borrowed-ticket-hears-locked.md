# A try under another account's old ticket heard `locked`

**How it showed.** [The check of the promises](../check-of-promises.md) sent a try for one account under another's ticket, just after a reopening. That other account was locked, and the answer was `locked`, where the protocol says `invalid`.
No guess was lost, and only a client that breaks the protocol sends such a call.

**Cause.** The try's account was compared with the ticket's only on the way to an attempt. A try under a ticket that is out of date takes another way, and is answered about the ticket's account.

**Fix.** The comparison comes before either way.

**Cost.** None.

**Test.** `a_ticket_serves_only_the_purpose_that_it_was_opened_for_even_when_it_is_out_of_date`, in `crates/kernel/src/calls/tests.rs`, has the case.

**Review.** An independent review could not break the fix from outside. It sent 402 recoveries, changes and erasures under tickets of live, changed, reset, erased, deleted and spent accounts, before and after a reopening.
All heard `invalid` and changed no count; without the fix, none of the 201 after the reopening heard it. Under an account's own old ticket, a repeated try still hears `wrong` or `changed`, and a new one `locked` or `again`.
If the account was erased, a new one hears `no_account`, as it did before the fix. `rough.py`, with the seed that showed the bug, had no wrong answer, and failed on one unserved call that raced resets.
