# A try under another account's old ticket heard `locked`

**How it showed.** [The check of the promises](../check-of-promises.md) sent a try for one account under another's ticket, just after a reopening. That other account was locked, and the answer was `locked`, where the protocol says `invalid`.
No guess was lost, and only a client that breaks the protocol sends such a call.

**Cause.** The try's account was compared with the ticket's only on the way to an attempt. A try under a ticket that is out of date takes another way, and is answered about the ticket's account.

**Fix.** The comparison comes before either way.

**Cost.** None.

**Test.** `a_ticket_serves_only_the_purpose_that_it_was_opened_for_even_when_it_is_out_of_date`, in `crates/kernel/src/calls/tests.rs`, has the case.
