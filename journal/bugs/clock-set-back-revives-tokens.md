# A host that sets its clock back can use an expired token

**How it showed.** By reading, and in a test of one box: a token that the box had denied as expired was taken once the clock was put back.

**Cause.** A box has no trusted time of day.

**Fix.** **This is still open,** and no fix was built. The candidate is to commit the newest time that an issuer has signed, as a floor. One token from the future, at one host with its clock ahead, would then deny everyone.
So the floor must be kept for each issuer, in the ledger, with an order that resets it.

**Cost.** None so far. The token must have been genuine, and gives no guess beyond the ten. An `issuers` order ends all old tokens.

**Test.** `a_host_that_sets_its_clock_back_cannot_use_a_token_that_has_expired` is expected to fail.
