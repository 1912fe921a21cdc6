# One site could have a call denied at its deadline

**How it showed.** An independent tester of the clients found it, in both clients. One gateway of five had another pass secret, and the boxes were paused. Good credentials were `denied`.

**Cause.** [Three sites](two-sites-deny.md) were needed only to give up early. At the deadline, any one gateway's hint became `denied`.

**Fix.** At the deadline it is `refused`, with that obstacle.

**Cost.** Credentials that are truly bad are `refused` while fewer than three sites can be reached. The guide says to renew them then too.

**Test.** `one_site_cannot_have_a_call_denied_while_the_others_are_silent` in `crates/client/tests/virtual_time/hostile.rs`, and its twin in TypeScript's `retry.test.ts`.
