# Phones were slow to give up on sites with no power

**How it showed.** Reviews of [the clients](../gateway-and-clients-reviewed.md) and of [the tests](../test-changes-reviewed.md) found it. Such a site cost a phone with only HTTPS 2,520 ms, where a dead or paused one cost at most 1,060. On a link of 300 ms with two such sites, it heard `no_majority` after 6 to 8 s, or in two runs of five not at all.

**Cause.** A site with no power refuses no connection. The phone gave it a whole visit, which is sized for a handshake and a slow verdict. It then asked the other sites one by one.

**Fix.** If a gateway has taken no connection after 405 ms, the phone connects to every other site, and goes to the first that does. On a long link it probes the rest too.

Probing them even when the first gateway was merely slow broke the bound on handshakes in `a_link_that_is_truly_slow_is_still_served`.

**Cost.** Four more connections for each such call, and on a long link four more handshakes.

**Test.** `a_site_with_no_power_costs_a_phone_with_only_https_as_little_as_a_dead_one` and `a_lost_majority_is_told_within_two_seconds_on_a_slow_link`.

## Without sight of connections

TypeScript and an app's own HTTP stack do not see connections. To them such a site is a paused one, and they asked sites in turn. In virtual time, on a link of 300 ms, `no_majority` took 7.0 and 6.4 s.

**Fix.** A call that has no answer after 800 ms probes one gateway of every other site, unless it has met an overload. A probe takes 1,140 ms on that link, so no later moment would do. TypeScript also counts what sites say while it looks for the nearest.

Rust's search for an account's fleet told the app only its first obstacle, and now tells each graver one.

**Cost.** Up to four more handshakes for each such call. With an own stack, a cold recovery began 6 in place of 2 at 300 ms, and 14 in place of 6 at 1,000 ms. Its wait was the same.

**Test.** `an_app_with_its_own_stack_hears_of_a_lost_majority_within_two_seconds`, its twin in TypeScript's `retry.test.ts`, and the case `a_call_that_looks_for_its_fleet_tells_of_a_majority_that_is_lost_later`. The tests' own stack used to report when it had connected, which no real one does. It now connects as it posts.

## A busy site that dies

`a_site_that_dies_with_the_call_is_left_soon_after_its_answer_was_due` had lost its slowest pace, that of a busy box whose commits take 400 ms or more. Put back, it failed: the phone left after 655 ms, and the bound is 540. A busy site is left only once it ignores a repeat, and that waited for the whole commit. It now waits for at most 300 ms of it, which can cost such a site one more datagram.
