# A leader that lagged was never replaced

**How it showed.** One box's uplink slowly fell 3 s behind. It kept its log, and no commit there was over before its request was given up.
An independent review found this bug.

**Cause.** We measured only silence. Heartbeats and their answers came as evenly as ever, however late.

**Fix.** Hosts now time the round trip of every link (`policy/links.rs`). A link is *sound* while that is at most 500 ms. A leader that has no sound links to a majority for 1.5 s steps down.
So does one whose round trips to a majority stay above 320 ms, if another box says that its own do not.
For 30 s it then stands last in elections and is handed no log, since its queue may have drained only because it no longer leads. Nor is any box handed a log over a round trip of more than 320 ms.

We did not time commits, which was the first idea. They are as slow when a majority's disks are, and then a new leader is no help.

**Cost.** Each box sends each other box two small reports a second. A leader goes about 3 s after its lag passes the limit. At first a fleet in which no box was within 500 ms of a majority kept no leader, which [is mended](all-links-late.md).
Links between boxes are now version 2. CPU time was not measured.

**Test.** The simulator's `a_leader_that_lags_is_replaced_and_does_not_get_its_log_straight_back`.

**Review.** An independent review read stepping down against Raft's rules, and found no way to a second leader or vote in one term. It found that the box which lags still told its gateways that it had room, so it went on getting calls that it could not finish.
Now a box has no room while so many of its links stay too slow to be sound that the rest are no majority (`a_box_that_lags_has_no_room_for_calls_while_that_lasts`). It fails `/ready` meanwhile (`a_box_that_lags_is_not_ready_though_it_hears_its_leaders`, which a second review saw fail without that). `ready` in its `/status` still means only that it votes and hears its leaders.
