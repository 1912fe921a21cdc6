# When every link was late, every leader stepped down

**How it showed.** In the simulator, all links slowly came to take 580 ms there and back, with every box up and connected. No call was served, and five boxes went through 83 terms in 43 s.
A congested backbone does that, and so does a fleet that is short of CPU all over. It may be why [audits on an overloaded machine](../check-of-promises.md) had unserved calls, but that is not shown.

**Cause.** It came with [the fix for a leader that lags](lagging-leader.md). A leader without sound links to a majority stepped down, and such a box told its gateways that it had no room. Neither asked whether any other box was better off.

**Fix.** Both now do. While a majority answers a box, however late, and none of those reports sound links to a majority, the box keeps its logs and takes calls (`all_lag` in the host's `policy/links.rs`).

**Cost.** A leader that lags keeps its log while nobody is better off. No format changed, and CPU time was not measured.
Round trips of over 400 ms, five times the brief's, are still too long to *elect* a leader: in the same probe, a log whose leader was then killed found no other. At 15 boxes, where the probe made links within a site as late, about half the tries that were tied to one box went unserved.

**Test.** The simulator's `a_fleet_whose_links_are_all_late_keeps_its_leaders_and_serves`.

**Review.** An independent review found no way for a late leader to stay beside a sound majority: the majority that answers it shares a box with that one, and that box reports its sound links.
The ignored `ailments` and `cuts` tests passed. On five real boxes under load, every link was slowly made 250 ms late each way. No log changed its leader and the record broke no promise.
Of 3,850 calls with a deadline of at least 10 s, 18 ended `unknown` or `refused`, all but one on accounts that other devices were rewriting. That was one run, on a busy machine.
