# Phones were slow to give up on sites with no power

**How it showed.** Reviews of [the clients](../gateway-and-clients-reviewed.md) and of [the tests](../test-changes-reviewed.md) found it. Such a site cost a phone with only HTTPS 2,520 ms, where a dead or paused one cost at most 1,060. On a link of 300 ms with two such sites, it heard `no_majority` after 6 to 8 s, or in two runs of five not at all.

**Cause.** A site with no power refuses no connection. The phone gave it a whole visit, which is sized for a handshake and a slow verdict. It then asked the other sites one by one.

**Fix.** If a gateway has taken no connection after 405 ms, the phone connects to every other site, and goes to the first that does. On a long link it probes the rest too.

Probing them even when the first gateway was merely slow broke the bound on handshakes in `a_link_that_is_truly_slow_is_still_served`.

**Cost.** Four more connections for each such call, and on a long link four more handshakes.

**Test.** `a_site_with_no_power_costs_a_phone_with_only_https_as_little_as_a_dead_one` and `a_lost_majority_is_told_within_two_seconds_on_a_slow_link`.

**What is left.** TypeScript and an app's own HTTP stack do not see connections. To them such a site is a paused one, and they ask sites in turn. The app hears within 2 s that it is waiting, but `no_majority` can take several seconds more. No fix has been tried for those. `an_app_with_its_own_stack_hears_of_a_lost_majority_within_two_seconds` is expected to fail.

## A busy site that dies

`a_site_that_dies_with_the_call_is_left_soon_after_its_answer_was_due` had lost its slowest pace, that of a busy box whose commits take 400 ms or more. Put back, it failed: the phone left after 655 ms, and the bound is 540. A busy site is left only once it ignores a repeat, and that waited for the whole commit. It now waits for at most 300 ms of it, which can cost such a site one more datagram.
