# On slow links a rebuild fetched everything many times over, and the other boxes stopped serving

**How it showed.** Five boxes had uplinks of 10 Mbit/s, and took 100 calls a second. Two lost their disks, of 16 MB each. The boxes then sent each other 324 and 352 MB in two runs,
the two were ready after 69 and 78 s, and 192 and 674 calls failed. With those two boxes down, none failed. An independent tester found this bug.

**Cause.** A request for records or blocks counted as lost after 0.8 s, while its reply of up to 2 MB was still queued. The box asked the next peer, and for records at last every peer, again and again.
Each sent a whole copy, which made the other replies later still.

**Fix.** A link keeps its order, and hosts already echo each other's reports on it. So a box does not ask again until each peer that it asked has replied, has echoed a later report, or has lost its link
(`upkeep/awaited.rs`). It waits in proportion to what it asked for, and at most 40 s from the request or from that peer's last echo, whichever was first. A client's record is not waited for in this way.
A round can only end later than before. Whose denials it takes to [give a record up](gives-up-records.md) has not changed.

In two runs of the same case the boxes sent 52 and 53 MB, the two were ready after 21 s, and no call failed. The p99 was 1.5 and 1.8 s, against 0.8 s with those boxes down.
With 30 MB on a disk and 20 Mbit/s they sent 84 MB in place of 942. Fifteen boxes at 10 Mbit/s rebuilt a site with no failed call. It was not run with 45.

**Cost.** These are by reading. A peer that drops a large request is passed over after up to 1 s and a round trip, and not 0.8 s. One that is paused holds a request up until its link closes, after 3 s.
One that keeps its link open and echoes nothing can do so for 40 s.

A rebuild still fills a link that is slower than `rebuild_mb_s`. A batch that three peers in a row do not supply is still asked of everyone, and each that has it sends one copy.
Below about 3 Mbit/s for each box that rebuilds, replies can outlast the wait, and copies are asked for again.

**Test.** `a_reply_that_may_be_queued_on_a_slow_link_is_waited_for`, in `crates/host/src/policy/upkeep/`.

**Review.** An independent tester paused, killed, cut off and hung a rebuild's source, and no call failed. But a peer that had halted before it was linked got the whole wait, so a rebuild took 22 s where it had taken 5.
A peer that has never reported is now not waited for, which the second test demands.
