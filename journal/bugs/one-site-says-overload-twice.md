# One site that said `overload` twice held a phone until its deadline

**How it showed.** An independent review had the phone's own site switch between nine kinds of misconduct, in virtual time, while four sites served. Of 5,400 right passwords, 16 got no key in 10 s. No guess was spent, and no result was false.

**Cause.** A phone disbelieved only a call's *first* `overload`, and took the second for another site's. It need not be. After an `overload` with no wait, a phone on HTTPS keeps its connection. The same gateway then asked for 5.1 s, again and again.
By datagram, a late reply to a probe drew the phone back to the site that it had left. The TypeScript library had the same rule.

**Fix.** While only one of several sites has said `overload` to a call, its wait counts for at most 500 ms. All 5,400 now get their key.

**Cost.** A phone that hears only one site returns sooner than that site has asked. A fleet file's `nearest` counts as a site, though it leads to one of the others.

**Test.** `one_site_that_asks_for_the_longest_wait_at_its_second_refusal_holds_nobody`, and its twin in `retry.test.ts`.
