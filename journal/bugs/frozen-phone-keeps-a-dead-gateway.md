# A phone that had been frozen no longer left a silent gateway

**How it showed.** The app was frozen for 9 s with its first call under way. Its gateway then fell silent, and every later call on that `Account` waited for it until the deadline.
An independent review found this bug.

**Cause.** The reply was read after the freeze, so the freeze passed for the round trip. Every wait before a hedge or a move is a multiple of that.

**Fix.** A reply that seems to have taken more than 2 s measures nothing. The phone then waits as it does on a link that it has not measured.

**Cost.** On a link that really is that slow, a call sends more copies. Not measured. A shorter freeze still delays the hedge, by up to 2.5 s, until a better measurement comes.

**Test.** `a_phone_that_was_frozen_in_a_call_leaves_a_silent_site_as_one_that_has_measured_nothing` in `crates/client/tests/virtual_time/failover.rs`.
