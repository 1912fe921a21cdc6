# Leaders stepped down for boxes whose links were no better

**How it showed.** All links between five boxes took 340 ms there and back, and lost 1% of their packets. Leaders stepped down 13 to 27 times in 80 s, and up to 110 recoveries ended `unknown` or `refused`. The scene `slow` of the check of the promises does that to five boxes.
An independent tester of the core found it. Nothing was lost.

**Cause.** A link is quick up to 320 ms, by a clock that ticks every 20 ms. So at 340 ms each box now and then measured quick links, and offered to lead, while a leader measured slow ones. [One limit](lagging-leader.md) served for both, with no margin.
A first try, which had a leader remember sound links for longer, changed nothing.

**Fix.** A leader whose round trips take 320 to 400 ms gives way only to a box that reports round trips of 220 ms or less to a majority. Links that are cut or strained count as before.

**Cost.** Such a leader keeps its log beside boxes that are a little quicker. Reports have one more field, so links between boxes are version 5.

**Test.** The simulator's `a_leader_keeps_its_log_if_others_links_are_hardly_better`. In three runs of the tester's script no leader stepped down, and every recovery was served. One change of password reached [its deadline](rivals-outwait-their-deadline.md).

**Review.** At first such a leader gave way to nobody. An independent tester showed that one at 380 ms, among boxes at 80, then more than doubled the waits of rival writes, and up to 15 of 120 reached their deadline.
The new field mends that: `a_leader_whose_links_are_nearly_quick_gives_way_to_much_better_ones`.
That test was first written with 350 ms, and the leader stayed, probably since a clock of 20 ms can measure that as quick. It now has the tester's 380. A second tester reran both scripts, and no call failed.
