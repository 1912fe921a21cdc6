# The fleet that 0.2.0 makes for the tests could lack its unsettled change

**How it showed.** `.ci/upgrade` failed with "late-unsettled was settled". So did 4 of 19 further runs of `make.py`, side by side. Only the programs of 0.2.0 take part in that step.

**Cause.** The script cuts the power once a change's first step is committed. If any log has the second by then, 0.2.0 finishes the change by itself. A box that has the call takes that step as soon as it hears of the commit, so if it leads the home log there are only milliseconds. We traced every box's log in some 70 runs, and found two ways for the leader to get the call:

- At 600 ms a phone tires of waiting, and sends copies to other sites. That spoiled 3 runs of 32.
- Leaders move to their own sites about five seconds after a reopening. With only the first cause removed, that spoiled 6 of 32.

"No box is behind" compared the sizes of two boxes' journals. By reading, a box that is killed just after a reopening can still have the last era's file.

**A wrong fix.** We first aimed the call at another site, which the copies defeated, and then made the fleet again if it lacked a state (0eb9f2e5). That was a rerun until it passed.

**Fix.** The script waits until each site leads its own log. It calls a site that does not lead home, and pauses the other gateways. So no box can take the second step until 300 ms after the commit that the script watches for. A box is behind if it is still down after the last calls, and that is what is now checked. Nothing is repeated.

36 runs in a row passed, three at a time on four busy cores. A machine that holds the script up for 300 ms at that moment would still fail it.

**Cost.** About 15 s for each fleet.

**Test.** `.ci/upgrade`.
