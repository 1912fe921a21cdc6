# A minority said `unknown` where it had to refuse

The first run of the test with 22 boxes wiped and one more paused failed: every box reported that it was not ready, and
yet some requests ended `unknown`. It took three changes, and the first two guesses did not make the test pass.

1. *Guess:* Raft lets a leader without a majority send heartbeats for up to two election timeouts, so followers go on
   taking commands. Frames got a flag for such a leader. The test still failed.
2. *Guess:* the client sends one last enrollment just before its deadline, and gives up before the refusal is back. A
   test in virtual time showed that this was real. A client that has been refused now stops instead. The test still failed.
3. Then we measured, which should have come first: 15 boxes, 8 paused, an enrollment every 20 ms at one of the rest.
   Some still ended `unknown` 1.8 s after the pause, when the probe ended. A follower counted *any* frame from the box that
   it last knew as leader as contact, and a leader that has stepped down keeps asking for votes.

A frame now says whether its sender leads and has heard a majority within 10 ticks, and only such frames count. In five
runs of the same probe, every enrollment later than 0.64 s after the pause was refused. The test was not changed.
