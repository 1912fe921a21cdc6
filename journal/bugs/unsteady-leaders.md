# Leaders on lossy links, or that stuttered, kept their logs

**How it showed.** Seven boxes of 15, with all five leaders, lost a quarter of their packets. The other eight were well, yet 240 of 1,503 right passwords ended `unknown`. With those seven cut off altogether, none did.
Leaders that were paused for 300 to 400 ms again and again did the same, and so did links that kept being reset. Two independent testers found it, one of the core and one of the promises.

**Cause.** [A link was judged](lagging-leader.md) by its latest round trips, and one that loses packets is quick between its stalls. A new link was taken to be sound.
And a box times its links by its own ticks, so one that is starved of time finds them all quick.

**Fix.** Each box keeps a *strain* for each peer. It rises while that peer's report is over 200 ms late, and when the link closes, and it drains within 10 s of the last stall.
A link is slow while either end finds it strained, so the peers of a starved box tell it. The old rule then applies: a leader steps down if its links to a majority are slow and another box's are not. Its 1.5 s are now counted in real time.
The first form of this fix had leaders step down for stalls that were over, seconds after a network had healed. Seeds 81 and 138 on TPMs, and 284, each with amendments, failed on it. So strain now ends a term only at a fresh stall.

**Cost.** Reports between boxes have one more field, in version 4 of the links. A box that was paused or cut off is handed no log, and is the last choice for a relay, for up to 10 s afterwards.
Reports come twice a second and miss most stalls. So in the tester's run with lost packets it takes 14 to 18 s until all five logs have sound leaders, and a call can meanwhile take 6 s. Starved leaders go within 4 s.

**Test.** The simulator's `a_leader_that_is_paused_again_and_again_is_replaced`, and the two after it.
With lost packets the tester's script now gave 9,299 keys of 9,299, in four runs. An earlier form of the fix, which forgot stalls sooner, failed 3 calls in one run of three.

**Review.** An independent tester ran both scripts, rolling restarts and paused sites on the first form, and saw no call fail. It too saw the needless step-downs, in 3 of 6 scenes.
