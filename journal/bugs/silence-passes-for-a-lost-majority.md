# One site's word and the others' silence passed for a lost majority

**How it showed.** An independent review cut the phone's site off, and paused the other sites' gateways for 4 s. The app was told `no_majority` while four boxes of five were committing.

**Cause.** The clients believed one site once the next had been silent for 0.5 s. [Two](cut-site-says-no-majority.md) [earlier](own-stack-hears-no-majority.md) fixes had added ways for a slow site to show that it serves, but no rule can tell a silent site from a dead one.

**Fix.** The app hears `no_majority` only when more than half of the sites say it. Otherwise it hears `no_answer`, as soon as before. The timers, the record of which sites serve and the extra probes are gone.

**Cost.** If half of the sites are gone with their gateways, the app hears `no_answer` and not `no_majority`. It does the same for both.

**What is left.** The hint is not sealed, so whoever has the gateways of most sites can forge it, as they can withhold the service. A box's seal would not help: its host can cut it off, and it then says so truthfully. [A stall of 400 ms in most sites at once](overload-says-no-majority.md) is reported too.

**Test.** `the_word_of_too_few_sites_is_told_within_two_seconds_and_not_as_a_lost_majority`, and its twin in TypeScript. They replace tests that demanded `no_majority` in the very scene of the bug, and keep their scenes, seeds and bound.
