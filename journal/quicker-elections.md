# Quicker elections that keep the pre-vote and the timeout

**The problem.** Every wrong password waits while any log has no leader. When two sites died on the world map, that was up to 1.3 s. Traces showed four causes.

| cause | change |
|---|---|
| [A late append undid the hurry](bugs/late-append-undoes-a-hurry.md) that a closed link begins. | It no longer does. |
| The succession put a far site first. Its log was short, and the others then took turns of two round trips. | The longest log that has been heard of goes first. Between equals, a dead leader's neighbour does, or else a box near a majority. |
| Boxes waited 440 ms for a silent leader, then for each other's word, and then held the pre-vote. | They speak after 240 ms. The pre-vote is timed to end at 440, so the vote begins no sooner than the wait used to end. |
| A leader that heard nothing sent heartbeats for up to 800 ms. | It steps down after 400 ms without a frame from any other site. |

None of this touches how votes are counted, and no frame is new. So it works beside release 0.3.0, whose boxes merely speak later.

## What we did not take from the prototype

A prototype halved the wait: 0.31 s for a paused site on the even map, and 0.35 to 0.45 s for two deaths on the world map. It was never committed.

- **It stood after 160 ms of silence.** A stall of the machine then cost an election, and so would a pause of 0.3 s, which costs none today. Each term also wears a TPM.
- **It skipped the pre-vote, on the host's word that a majority missed the leader.** That is safe for the log. But one lying host could then raise its box's term, and depose a sound leader every second. Keeping the pre-vote costs half a round trip after a death, and nothing after a silence.

## Figures

The simulator ran 15 boxes at a tenth of peak, four seeds on each map (`load/gaps.rs`). This is the longest that any box applied nothing of some log, in ms. It includes the new leader's first commit, and the news of that.

| | even | world |
|---|---|---|
| a leader dies | 280 to 350 | 400 to 650 |
| two sites die | 310 to 330 | 370 to 760 |
| a site falls silent | 620 to 640 | 670 to 970 |
| two do | 630 to 660 | 690 to 1,140 |
| a site hears nothing | 1,020 to 1,050 | 1,120 to 1,410 |
| the same, before | 1,370 to 1,570 | 1,700 to 1,980 |

Real processes ran `lost-sites.toml` on 15 boxes and the world map, at 1,150 calls a second. Each build ran once, on an overloaded machine, with the generator up to 124 ms late. No call failed.

| | no leader, s: before | after | worst second's share: before | after |
|---|---|---|---|---|
| a site paused | 0.96 | 0.79 | 0.64 | 0.73 |
| two paused | 1.11 | 0.88 | 0.46 | 0.44 |
| two killed | 1.13 | 0.64 | 0.49 | 0.59 |

**Two aims are missed on that map:** 0.6 s for two deaths, and half served when two sites fall silent. The three sites that are left need each other's votes, so a pre-vote and a vote take two of their longest round trips.

We tuned nothing on `hiccups.toml`. In two runs on the even map its six pauses of up to 0.35 s and its disk stalls cost no election, and its crashes one for each leader killed.
With 12 of 15 disks taking 150 ms a sync, or in the stalls just before that, one second had only 36% served.

### Where the worst seconds go

We ran those faults again on 15 real boxes, once each, and sorted the calls by tenths of a second. A sliding second lacks whatever the waits have grown by, even if no log stands still. A quarter of the calls are wrong passwords, which take two commits and a read.

| | worst second | in the simulator, with right passwords alone and no phones | cause |
|---|---|---|---|
| 12 of 15 disks take 150 ms a sync | 36% | 58 to 62% | A key takes 470 ms longer, and a wrong password 930. Answers then come in a burst every 300 ms. The stalls of one site's disks, or of leaders', cost nothing. |
| two sites paused, world map | 50% | 77 to 94% | The median wait goes from 187 to 346 ms for good. The paused sites' people take about 500 ms more, and wrong passwords wait for the elections. |
| one hub, even map | not run again | 81 to 83% | The gap is 270 ms, and every trip doubles. |

We found nothing cheap to take out. The first needs [jobs that overlap](two-syncs.md#what-it-gained-and-what-it-costs). The second needs a shorter timeout, and then short pauses would cost elections.
For the hub, a receiver could send copies as soon as two sites fall silent, and save 80 ms. But that is just what a shortage of CPU looks like. After a death, voters could grant a pre-vote unasked, and save half a round trip. We built neither.

## Wrong guesses

- **Any box with the longest log will do.** With two sites paused on the world map, São Paulo went first, and needed Singapore's vote. The log stood still for 1.6 s. Hence the preference for a near box.
- **A leader is deaf if each of its open links is silent.** Where links stall and close by chance, the few that were open had often just been stalled. Lossy leaders stepped down in the first second, before any grade showed, and [lossy boxes won](bugs/lossy-boxes-win-elections.md) in 4 of 141 seeds. Any frame at all now counts.
- **Bypasses cannot harm an election.** They carry a lossy candidate's requests too, and such boxes won in 3 of 124 seeds. But a bypass also proves that links are failing and not boxes, so candidates now wait while several are needed.
- **Our first measure of a gap was the time between two entries.** A log that is led far from home gets no tries, so every death seemed to cost 0.85 s. The test now keeps each log busy.

## An independent review

It found nothing to mend. By reading, the new rules change only when a box stands, grants a pre-vote or steps down, and no ruling rests on those timers.
Five real boxes at 200 calls a second held no election with round trips of 80 or 360 ms, whether idle, with 1% of packets lost, or with syncs of 300 ms. 45 boxes that were [short of CPU](bypasses.md#an-independent-review) for 12 s changed leaders 3 to 14 times, and before these rules 8 to 10 times.
A roll from release 0.3.0, back and forward again, lost no call. It did not try TPMs, heavier loss, or a silent leader in a mixed fleet.
