# What kept the fleet down after an outage

Three runs on 45 virtual machines went wrong late in the work. None broke a rule of safety, and none showed in the simulator,
which has no bandwidth and no CPU. **This is not finished**: `4e6bf93` made five changes at once, three of them did harm,
and the corrections have not met the audit's schedule on separate machines.

**Catching up drowned the leaders.** The [audit](../docs/audit.md) healed a partition under peak load. Traffic between sites
went from 26 to 1,202 MB a second, frames were dropped, and leaders lost followers that had been keeping up. We had let Raft
have 512 messages of 1 MB on the way to each follower, thinking only of pipelining small entries. `4e6bf93` gave a follower more than 64 entries
behind four messages of 64 KB at a time, about 3 MB a second. **That was far too little.** A site that had paused was, as we read it, still catching
up when the next fault needed it, and the repeated audit failed 52% of recoveries where the first had failed 11%. It is now 24
messages, from 256 entries behind.

We also suspect the relays. A leader sent directly to any site in which one follower trailed its relay, which multiplies its work
by nine just when it is busiest: after the second cut, traffic between sites reached 734 MB a second. Now only a follower that
makes no progress at all ends a site's relay (`94053e9`).

**Refusing cost as much as serving.** With no majority, retries made 268,000 handshakes a second, eight times peak, and boxes
completed each one only to refuse it. The vault's threads waited for a core, heartbeats came late, and 23 survivors held 21
elections in 25 s. `4e6bf93` let a box without a majority do only 500 handshakes a second, and gave the rest the alert for overload.
The machines then stayed half idle in an outage. But boxes that were merely returning gave that alert too, on which clients back
off for seconds: while 22 returned, the worst window rose from 1.3 to 5.7 s. It was taken back in `31a8c33`, and the problem stands.
The next thing to try is an alert of its own, which sends a client elsewhere without slowing it.

**Enrollments piled up on one slow log.** One run never began: while it enrolled 5 million accounts, one log fell behind and
answered `unknown` for two minutes. Our reading, from the boxes' logs: every enrolling connection ends up waiting at the slow
log, a first call on a new connection is never refused for one log's delay, and each box sends its batches again every 0.8 s.
A box now keeps at most 384 enrollments waiting for one log. That rule has no test of its own; every large run's set-up leans on it.

**A quiet site flooded a busy one.** Admission went by a box's own spare time, but what one box admits all 45 must apply. With
a ceiling of 1,000 hostile requests a second for each box, the flood's worst 10 s fell from 257 to 212 ms, and the boxes' CPU from
52 to 47 cores: one run each, one after the other on the same machines. This is the one configured rate in normal running.

**Also, in the client.** With 22 boxes dead, p99 was 675 ms, because a client left its site after two refused connections. `4e6bf93`
tried the whole site first, and the settled worst window fell from 682 to 465 ms. But with a whole site dead, nine refused
connections a try swamped the load machines, and that workload went from 464 to 3,640 ms. Real phones share no CPU, so the idea may be sound,
but we could not show it, and took it back in `b28577d`.

**The lesson** is the usual one: change one thing, and measure it.
