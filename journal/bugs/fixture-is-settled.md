# The fleet that 0.2.0 makes for the tests could lack its unsettled change

**How it showed.** `.ci/upgrade` failed with "late-unsettled was settled". So did 4 of 19 further runs of `make.py`, side by side. Only the programs of 0.2.0 take part in that step.

**Cause,** by reading. The script cuts the power once a change's first step is committed. If a lane has logged the second by then, 0.2.0 finishes the change by itself. After a reopening one box often leads every log, and then that takes milliseconds.

**Fix.** The call goes to a site whose box leads the fewest logs. Two of 26 runs still failed, and five that called the leader's own site passed, so that may gain little. One run in 80 also failed with "no box is behind", which we did not trace. So the script makes the fleet again, up to three times, if it lacks either state. No fleet without them is ever tested.

**Cost.** Over a minute for each repeat.

**Test.** `.ci/upgrade`.
