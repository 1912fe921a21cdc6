# Distant sites were tested with timers that no release has

**How it showed.** An independent review noted that the manual allows 350 ms between sites, while `up` lengthened the timeouts above 240 ms.

**Cause.** A local fleet kept a round trip within 12 ticks, from before the timers were fitted to 18. So every local fleet on the world map ran with a tick of 28 ms, and a release has 20.

**Fix.** A local fleet keeps the release's tick as far as the kernel's own `LONGEST_TRIP_TICKS` reaches.

**Cost.** None to a box. Earlier figures for local fleets on the world map had timeouts that were 40% longer.

**Test.** `with_the_timers_of_a_release_sites_350_ms_apart_serve_after_two_have_died`.
