# Phones are slow to give up on sites with no power

**Open.** Reviews of [the clients](../gateway-and-clients-reviewed.md) and of [the tests](../test-changes-reviewed.md) found this bug.

**How it shows.** Such a site costs a phone with only HTTPS 2,520 ms, where a dead or paused one costs at most 1,060. On a link of 300 ms with two such sites, it hears `no_majority` after 6 to 8 s, or in two runs of five not at all. By datagram that takes 1.5 s.

**Cause.** A site with no power refuses no connection, so the phone learns of it only by waiting. It must also [hear from most sites](silence-passes-for-a-lost-majority.md). We have not traced it further.

**What is left.** No fix has been tried.

**Test.** `a_site_with_no_power_costs_a_phone_with_only_https_as_little_as_a_dead_one` and `a_lost_majority_is_told_within_two_seconds_on_a_slow_link`, which are expected to fail.
