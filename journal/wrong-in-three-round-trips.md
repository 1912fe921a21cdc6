# `wrong` in three round trips

**The problem.** A wrong password took five round trips: one for the attempt, two for the tally at home, and two more until every lane had heard of that tally. That was 471 ms with sites 80 ms apart,
and 914 on the world map. In a storm half of all tries are wrong. The last two are what keeps `guesses_left` exact for a right try, which asks only its own lane.

**The change.** Lanes hear of the *hold* while home tallies it, and an answer may show a tally once every lane has heard of either. A right try then reads all five logs up to its lane's horizon, and reads home
further if it sees a hold with no tally. With a home log that orders tallies, three is the least: one to commit before comparing, and two at home.

| medians at light load, in ms | 0.1.0 | a first patch | now |
|---|---|---|---|
| wrong, 80 ms apart | 471; 580 from the seventh | 287; a round trip more from the sixth | 268 |
| wrong, on the world map | 914 | 564 | 549 |
| right, just behind someone's wrong one | 441 | 286 | 269 |

Beyond that patch, a batch for a distant leader closes at once, since that leader does not keep this site's beat. Their gains were not measured apart.

**What it costs.** A wrong try asks for a barrier in each of the four other lanes. That is no command, and an empty batch only where the box has nothing else for that log. A right try now depends on all five logs.
So one that has to wait for a tick also asks for a commit at home, which shows as much, and needs no other log's leader.

The planted bugs are `key-ignores-holds`, `key-reads-only-home` and `tally-misplaces-its-hold`.

## The argument

**`guesses_left` is exact,** though a right try does not ask home. Each batch of commands says how far its box has read every log, and the most that a log has heard is its [*horizon*](../crates/kernel/src/calls/requests/horizons.rs).

1. No answer shows a tally until every lane's horizon has passed that tally, or else the hold before it. So `wrong` takes three round trips.
2. A right try reads all five logs up to its lane's horizon. It then reads home until it is past their floors and sees no untallied hold. A commit of its own at home does as well.

So a right try that begins after a tally was shown reads that tally or its hold. If the lane now holds another try, that one is tallied later. If it has forgotten the hold, its floor is past the tally. In every case the try waits for the tally.

## Timers

Phones hedged every right password from the two farthest sites of the world map, since the library took a commit for 110 ms. The fleet file could have named each site's commit time, but that goes stale when a site dies.
So each answer tells the phone its box's present times. An answer has no spare byte, so they take three of its salt, which old libraries ignore (`protocol/src/pace.rs`).
