# The target on separate machines, a fourth time

**Problem.** [The last runs](the-target-a-third-time.md) were of a build before 0.3.0. Since then a commit has lost a sync, the exchange has moved to vectors, elections are quicker, and a box votes before it has read its disk.
Each was measured on one machine, where boxes, gateways and the load share 32 cores. That holds half of peak on 45 boxes, and a third of the storm. It cannot give a box its own disk, page cache or network.

## The questions

They were written before any machine was borrowed.

1. **The storm** is 75,000 tries a second, half of them wrong, on 15 boxes of two cores with two sites down, on the world map. Does any call fail, what is the p99, and what is the limit?
   On the same machines: what is served at three times a limit, and when is it calm again? Does any second serve under half, when links break or sites are lost at peak? Are 20,000 enrollments or 10,000 changes a second served beside peak?
2. **Peak on the world map, with a machine for each of 45 boxes,** calm and as sites die and return: what are the p99, the failures and a box's CPU?
   With large, cold disks: how soon does a killed box vote, is the p99 within 10% of calm while a site reads its disks, how much memory does a box take, and what does a rolling restart cost?

The storm needed 15 boxes, 23 gateways and 35 load machines last time, and those were barely enough. The second question needs 45 boxes, 13 gateways and 21 load machines. So 79 machines of four cores and a small judge answer both.

## Method

[The rehearsal](../bench/rehearsal/README.md) ran with `--lean` on `dc6ddb20`, whose box had link-time optimisation and jemalloc. Boxes were pinned to two cores, unless a row says otherwise. **Each figure is from one run,** and every run was on the world map.

- Each box, gateway and generator had a virtual machine of four cores: an AMD EPYC of family 25, model 17, with IFMA. Last time's were of family 26, so the two cannot be compared.
- **The hosts were crowded.** The median box lost up to 0.5 cores to its host, and the worst up to 2.7. Boxes got the machines that did best in a probe of 4 s. After three runs we chose again, by what each had lost in the first storm. The network was a tunnel with packets of up to 60,000 bytes, which took 0.3 to 1 core on a busy machine.
- The storm had 24 gateways and 40 load machines, and the 45 boxes had 13 and 21. Accounts were aged, but for section 3.
- The checker judged every call of 16 runs, and found no violation. Its slack for clocks grew from 41 to 167 ms. A seventeenth run was ended before its verdict.

*Lag* is how late the generator began calls, at p99. **It was never under 11 ms,** and where it is over about 50 the run measures the load machines too. All the runs took 347 core-hours.

## 1. The storm: missed

This is the second phase of `storm-and-return.toml`, in which 77,000 calls a second are offered to nine boxes.

| | served a second | median, ms | recoveries failed | boxes' µs a try | lag, ms |
|---|---|---|---|---|---|
| first run | 50,800 | 5,700 | 39% | 309 | 499 |
| second run, on the better machines | 52,800 | 3,670 | 31% | 306 | 402 |
| boxes free to use all four cores | 60,900 | 2,580 | 22% | 345 | 456 |

The generator also dropped 5 to 11% of the calls. None of the three recovered in the 40 s after the sites returned, and the returned boxes took 12 to 27 s to be seated.

`storm-climb.toml` found the limit, at half its rates. Release 0.3.0 ran on the same machines five minutes later, with its own generator.

| offered a second | served | p99, ms | failed | µs a try | lag | 0.3.0: served | p99 | failed | µs a try | lag |
|---|---|---|---|---|---|---|---|---|---|---|
| 29,000 | 28,100 | 964 | 0 | 381 | 31 | 28,700 | 1,090 | 0 | 445 | 32 |
| 37,000 | 36,500 | 988 | 0 | 343 | 34 | 36,100 | 1,250 | 0 | 415 | 40 |
| **47,000** | 45,500 | 1,030 | 0 | 298 | 43 | 44,600 | | 1.7% | 373 | 59 |
| 55,000 | 54,600 | 4,280 | 0.09% | 290 | 64 | 45,800 | | 17% | 372 | 109 |
| 64,000 | 60,000 | | 2.3% | 272 | 105 | 43,600 | | 37% | 384 | 281 |
| 74,000 or more | 66,300 | | 6.4% | 253 | 162 | 42,100 | | 46% | 404 | 960 |
| the 20 s after, at the first rate | 43,900 | 3,710 | 0.1% | 339 | 54 | 39,000 | | 28% | 433 | 700 |

**So the limit is 47,000 on these cores, and 0.3.0's is 37,000.** In the third row one call that was no recovery was refused. What we could trace:

- **The boxes are full.** Of a box's 1.8 cores, calls took 1.0, the vault's thread 0.5, the store 0.2 and the journal 0.1. Each wrote 50 to 85 MB a second.
- **But more cores for boxes did not mend it.** Unpinned they used 2.1 to 2.6, while gateways' machines were three quarters busy, and the worst generators had no core free.
- **Phones multiply their traffic.** In the two pinned storms, gateways forwarded 140,000 requests a second. They also got 210,000 to 250,000 probes and 280,000 to 340,000 copies, and phones began 36,000 to 66,000 TCP connections.
- The sites die 2 s into the load, when the p99 is over 1 s already. In the first run one orphaned log had no leader for 5 s, and a third of the calls were served for 4 s. In the second both had one within a second.
- **A wrong guess:** that overloaded boxes spend their cores on opens that nobody finishes. With one core each and the generator only 21 and 47 ms late, they served 27,100 of 27,600 offered, and 27,800 of 41,300. They answered under one open for each verdict.

The least wait with these two sites down is 215 ms in Virginia, and 325 in the others. The dead sites' people add 65 or 90 for each trip to Virginia.

## 2. Faults and other calls at peak, on 15 boxes: met, but for one second

No recovery failed in `broken-links.toml`, `lost-sites.toml` or `beside-peak.toml`. The first two offer 38,000 calls a second. Lag was 11 to 25 ms. The rehearsal had to learn to cut links for this.

| | p99, ms | the worst second's share served |
|---|---|---|
| the first 6 s, with no fault, in two runs | 835; 626 | 82%; 92% |
| a link is cut; one way; flapping | 575; 409; 406 | 84%; 96%; 89% |
| only one site reaches the others; that heals | 760; 866 | 80%; 64% |
| a site is deaf | 898 | 58% |
| one site pauses; two pause | 990; 1,580 | 67%; **49%** |
| two sites die | 1,070 | 53% |

Under the hub, all five logs had moved to its site 3 s after the cuts.

| | served a second | recoveries' p99, ms | the new calls' p99 | the busiest box's cores |
|---|---|---|---|---|
| peak | 31,800 | 343 | | 1.2 |
| and 20,000 more enrollments | 51,400 | 420 | 664 | 1.5 |
| and 10,000 changes | 41,000 | 597 | 1,940 | 1.8 |

## 3. Overload: calm in time after a surge, but not after an outage

The generators could not offer three times the limit of 15 boxes, so these runs had five boxes of one core. In steps, those served 26,500 calls a second with no failure and a p99 of 576 ms, which was the last step. We took that for the limit.

| `calm-after-…` | | lag, ms |
|---|---|---|
| `overload`: 76,000 a second for 8 s | 30,900 were served, which is **89%** of the best second after it, and 78% of the best within it. The offer was only 2.2 times the former. Calm came after 14 s, with a backlog of 15.7. The p99 was back under 300 ms after 20 s. | 55 to 77 |
| `outage`: three sites stop for 4 s, at 20,000 a second | Calm came after **17 s, with a backlog of 7.** Of the recoveries in the next 25 s, 7% failed. | 60 |

After the outage four logs had no leader for over a second more. One box then won three, and two more rounds of hand-overs followed within 6 s, in which service fell to 16,000 a second. We did not show that those caused the fall.

## 4. Peak on 45 boxes

This is `sites-come-and-go.toml`, with 32,000 calls a second and 1,000 hostile guesses. The last columns are a later build, up to the commit "Time each kind of call at a follower, with a large fleet's partitions".

| | median, ms | p99 | failed | boxes' cores | lag | later: p99 | failed | cores | lag |
|---|---|---|---|---|---|---|---|---|---|
| calm | 190 | 283 | 0 | 22.7 | 13 | 347 | 0 | 22.1 | 19 |
| Virginia dies | 244 | 695 | 0 | 21.1 | 19 | 856 | 0 | 20.9 | 28 |
| it is dead | 254 | 669 | 0 | 19.9 | 28 | 798 | 0 | 20.8 | 42 |
| it returns | 206 | 514 | 0 | 26.0 | 12 | 688 | 0 | 26.3 | 24 |
| Oregon and Frankfurt die | 381 | 976 | 1 | 16.8 | 28 | 1,340 | 2 | 17.8 | 64 |
| they are dead | 401 | 898 | 0 | 16.6 | 32 | 1,680 | 6 | 17.4 | 157 |
| they return | 214 | 688 | 0 | 28.6 | 17 | 797 | 1 | 29.5 | 23 |

- In calm the sites had a p99 of 222, 245, 258, 321 and 308 ms, against limits of 90, 145, 145, 175 and 165. The median box took 0.42 cores, and the busiest 1.12. The vault's threads took 9.4 in all, and calls 8.1.
- No second served under 58%. Boxes that were dead for 15 s were seated 6 to 10 s after their start, and 7 to 11 in the later build.
- **A dead site's phones are noisy.** Virginia's 11,000 a second began 40,000 TCP connections, which its machines refused at once, and sent 48,000 probes.
- **The later build was no better, and we cannot say that it is no worse.** It also ran the climb, which is the run without a verdict. At the top step its boxes gave 54,000 verdicts a second, against 74,000. Hosts then withheld 4.6 cores from the boxes against 2.8, and 20 from the gateways against 14. Only runs by turns on quiet cores can part that from the code.

## 5. Large disks: the vote is missed

`restarts-at-size.toml` ran on 45 boxes with `--ledger 300000000 --records 20000000 --young 0.5 --bare 0.5 --cold`. Each had 15 GB of segments, on a disk that was held to 500 MB/s. The slowest fill took 400 s.

| | seconds | median, ms | p99 | Frankfurt's p99 | boxes' cores | lag |
|---|---|---|---|---|---|---|
| calm | 30 | 220 | 499 | 677 | 40 | 29 |
| Frankfurt's boxes are killed | 10 | 230 | 808 | 998 | 48 | 27 |
| they read their disks | 40 | 208 | 514 | 685 | 47 | 23 |
| all but one still do | 40 | 211 | 665 | 824 | 46 | 19 |
| every box restarts, one a second | 45 | 261 | 708 | 816 | 53 | 21 |
| all 45 read | 25 | 241 | 658 | 644 | 61 | 32 |

- **The nine voted 8.9 to 20.1 s after their start,** with a median of 13.9. The target is 10. In the rolling restart it was 5.8 to 14.6, with a median of 8.6.
  Loading took 2.4 to 3.7 s, but for one starved box. Each log's snapshot came 1.5 s or more after that, and its seat up to 4 s later. So most of the wait is not the disk's.
- **The p99 while a site reads is 3% over calm, and then 33%.** That is no clear pass. Calm itself had 499 ms against section 4's 283, with a cold cache, and with a store that took 0.25 cores on each box in place of 0.04.
- A check read about 90 MB/s and took 0.55 cores. One box was whole after 87 s, and the other eight not before their next restart, 93 to 133 s later. At that pace 600 million accounts take half an hour, where the manual said at least 11 minutes.
- The rolling restart was on a timer, and not by `hushvault fleet restart`. Two recoveries of 1.2 million were refused in it, and none in the other phases.
- The largest box had 1.2 GB resident.

## 6. On one machine

`bench/size` killed one of three boxes that shared **660 million rows,** of which 5 million had records, under 640 calls a second. A billion did not fit. The 20 GB of files were in memory, so no cache was cold and no read was slowed. Other work crowded the cores.

| | first run | second | target |
|---|---|---|---|
| from a kill until it votes and serves | 3.1 s | 7.3 | 10 |
| until it is whole | 56 s | 131 | |
| from the fleet's start until all serve | 5.0 s | 9.8 | 15 |
| most resident memory | 1.4 GB | 1.4 | 4 |

No call failed, and there was no violation. [The bug's file](bugs/memory-keeps-rising.md#an-hour-on-jemalloc) has an hour of a box's memory on jemalloc.

## Not run

The even map, the full storm and 45 boxes on 0.3.0, `calm-after-flooded-loss.toml`, and a processor without IFMA.
