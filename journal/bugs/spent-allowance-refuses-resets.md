# A spent allowance refuses resets

**How it showed.** With the allowance spent, a reset with the right backup key was refused, though it is no guess.
An independent review found this bug.

**Cause.** A box opens no exchange for a try that no lane would judge, and a reset opens the same exchange.

**Fix.** A box opens a `current exchange` whatever is left of the allowance, and still judges no try under it. A reset that hears `allowance_spent` asks for one. Tries keep their early refusal, which leaves nothing in doubt.

**Cost.** One more `open` and one commit for such a reset. No format has changed.

**Test.** `a_spent_allowance_opens_the_exchange_that_a_reset_needs_and_judges_no_try` in the kernel, and `a_reset_that_finds_the_allowance_spent_opens_a_current_exchange` in the Rust and the TypeScript client.

**Review.** An independent review read whether a current exchange lets a try past a spent allowance. It does not, since the lane declines it.
