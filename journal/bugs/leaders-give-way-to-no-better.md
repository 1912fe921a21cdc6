# Leaders stepped down for boxes whose links were no better

**How it showed.** All links between five boxes took 340 ms there and back, and lost 1% of their packets. Leaders stepped down 13 to 27 times in 80 s, and up to 110 recoveries ended `unknown` or `refused`. The scene `slow` of the check of the promises does that to five boxes.
An independent tester of the core found it. Nothing was lost.

**Cause.** A link is quick up to 320 ms, by a clock that ticks every 20 ms. So at 340 ms each box now and then measured quick links, and offered to lead, while a leader measured slow ones. [One limit](lagging-leader.md) served for both, with no margin.
A first try, which had a leader remember sound links for longer, changed nothing.

**Fix.** A leader gives way for slow round trips only if its own take over 400 ms. Links that are cut or strained count as before.

**Cost.** A leader with round trips of 320 to 400 ms keeps its log although others are quicker, and its commits take that long.

**Test.** The simulator's `a_leader_keeps_its_log_if_others_links_are_hardly_better`. In three runs of the tester's script no leader stepped down, and every recovery was served. One change of password reached [its deadline](rivals-outwait-their-deadline.md).
