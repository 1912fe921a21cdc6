# Where the time goes, at full size

## The questions

They were written before any machine was borrowed. 32 cores hold half of peak on 45 boxes and a third of the storm, and give no box a disk, a page cache or a network of its own.

1. At peak, on 45 boxes with 600 million accounts and the world map, where do a recovery's milliseconds go, for the typical one and the slowest 1%, calm and with two sites dead? How far is that from the limit? What do the machines do meanwhile, and why are the last ones last?
2. At what load do 45 boxes break, calm and with two sites dead, and what gives way?
3. Is today's code slower than `dc6ddb20`, as [two noisy runs](the-target-a-fourth-time.md#4-peak-on-45-boxes) suggested, and how does 0.3.0 compare?
4. Is the storm met on 15 boxes of two cores, or of four, once the generator is punctual?
5. Why does calm take 17 s after an outage of 4, and a killed box 9 to 20 s to vote?

The first needs 45 boxes, and more than the 13 gateways and 21 load machines that ran late last time. The fourth needs more than 24 and 40. So about 110 machines of four cores answer all but the second, which borrows more for a few minutes.

## The table

It is one run of `two-sites-and-back.toml` on `737e699a`: **45 boxes of two cores, 600 million accounts, the world map and peak,** which came to 32,000 calls and 1,000 hostile guesses a second. No recovery failed, and the checker found no violation. **Its slowest 1% measure starved hosts too.** [A second run](#the-table-again-on-the-final-code) was slower. The dead sites are Oregon and Frankfurt.

| | calm | | two sites dead | |
|---|---|---|---|---|
| **A recovery on a new phone, ms** | **typical** | **slowest 1%** | **typical** | **slowest 1%** |
| **it took** | **196** | **446** | **442** | **1,291** |
| **the limit** | **141** | **168** | **315** | **393** |
| times the limit | 1.4 | 2.7 | 1.4 | 3.3 |
| two trips to another site's gateway | 0 | 0 | 19 | 290 |
| `open`: phone to gateway and back, with the search for one | 4.1 | 12 | 23 | **454** |
| `open`: the gateway, and its link to the box | 4.0 | **53** | 15 | 20 |
| `open`: the box's queue | 0.2 | 5.7 | 1.2 | 1.1 |
| `open`: reading the account, and the exchange | 3.1 | **46** | 6.8 | 14 |
| the phone's own work | 1.3 | 1.4 | 1.4 | 16 |
| `finish`: phone to gateway and back | 4.7 | 13 | 18 | **115** |
| the gateway, and its link to the box | 4.4 | **36** | 18 | 26 |
| the box's queue | 0.1 | 3.0 | 0.7 | 2.6 |
| the exchange, and the wait for the vault's thread | 1.8 | 15 | 3.9 | 16 |
| the wait for the beat, at the box and at the leader | 11 | 12 | 12 | 11 |
| a lane in another site, or a second commit | 0.2 | 30 | 9.3 | 8.3 |
| **the trip between sites,** to the box that made the majority | **141** | **151** | **281** | **277** |
| that box's syncs of journal and marks | 4.8 | 4.3 | 5.2 | 8.0 |
| relays, their rounds, and the network's excess | 8.4 | 22 | 18 | 16 |
| to the leader and back, and applying | 6.1 | 30 | 9.2 | 8.7 |
| hearing from the other logs | 0.4 | 7.2 | 0.8 | 3.2 |
| the answer | 0.8 | 5.7 | 1.5 | 4.3 |
| **Why they were last, % of those recoveries** | | | | |
| a slower machine: its host withheld over a quarter of one on the way | 34 | **91** | 83 | 99 |
| a fault: the home site was dead | 0 | 0 | 15 | **98** |
| more work: a far lane, or a second commit | 0 | **25** | 8 | 6 |
| waiting for others: over 50 ms for another log | 0 | 4 | 0 | 1 |
| **A box's machine, % of its four cores** | **median** | **90%; last** | **median** | **90%; last** |
| computing | 12 | 19; 21 | 13 | 22; 22 |
| sending | 16 | 23; 31 | 15 | 24; 27 |
| on disk | 7 | 11; 14 | 6 | 9; 20 |
| waiting for its host | 7 | 42; 58 | 5 | 47; 63 |
| idle | 49 | 70; 78 | 39 | 69; 78 |
| the box's own cores; the limit is 0.11, and 0.19 with 27 boxes | 0.93 | 1.26; 1.37 | 0.95 | 1.31; 1.33 |
| the vault's thread waits for a core, % of the time | 12 | 27; 34 | 16 | 30; 39 |
| a sync of the journal; one of the marks, ms | 1.1; 0.7 | 3.5, 8.9; 2.3, 6.7 | 1.4; 0.8 | 6.6, 13; 4.7, 8.8 |
| a call in a box waits for the logs, % of its stay | 97 | | 96 | |
| **A gateway's machine, %** | | | | |
| computing | 2 | 3; 3 | 3 | 4; 4 |
| sending | 21 | 24; 24 | 32 | 34; 35 |
| waiting for its host | 13 | 30; 38 | 19 | 41; 44 |
| idle | 65 | 78; 78 | 40 | 57; 57 |
| **Seconds from a box's start** | **half of nine, killed for 0.1 s** | **90%; last** | **half of 18, dead for 20 s** | **90%; last** |
| it has loaded its ledgers | 5.0 | 12.6; 12.6 | 7.1 | 14.5; 15.8 |
| it has every log's snapshot | 12.8 | 16.5; 16.5 | 15.1 | 21.6; 21.9 |
| **it votes;** the limit is 1.3, and the target 10 | **18.9** | **24.6; 24.6** | **18.0** | **25.1; 25.8** |

**The limits.** A recovery's is distance alone: a round trip to the nearest majority, and for a dead site's people two trips to the best live site first. Each column has the mean for its own people. A box's cores are the 161 µs of cryptography in a try, times the rate, over the live boxes. A vote needs three commits and one fetch, of at most 325 ms each.

- **The typical recovery is within twice its limit.** Of the 55 ms over it in calm, 17 are four round trips inside a site, 11 the beat, 15 relays and the way to the leader, 7 computing and reading, and 5 the syncs. No one of them is worth a redesign.
- **In calm the last were last because of slower machines.** Nine in ten of them crossed a machine that its host was starving in that second, against a third of the typical ones. A quarter had more to do, in a far lane or a second commit.
- **With two sites dead the last are those sites' own people.** They spend 454 ms in finding a gateway, and 115 more on the `finish`. Part of that is the generator's: those phones began 57,000 TCP connections a second, and their machines ran 53 ms late at p99.
- **Machines mostly wait, for the trip between sites.** What they do besides is more sending than computing. Leaders and relays sent 14 to 29 MB a second, and the other boxes under 3.
- **Size costs CPU, and hardly any wait.** In a run with 2 million accounts the typical recovery took 199 ms, and boxes 24 cores in all, against 41 here. The store went from 0.06 cores a box to 0.25.
- **The last to load were starved.** The two slowest of each group had lost 1.2 to 1.8 cores to their hosts. [The last to vote](#a-returning-box) waited for one far log.

## Method

```sh
bench/rehearsal/rehearse.py workloads/two-sites-and-back.toml ... --lean --box-cores 0,1 --trace --check-one-in 4 \
    --ledger 600000000 --young 0.26 --bare 0.74 --cold --patience 1500
bench/rehearsal/breakdown.py reports/NAME --map crates/map/world.toml
```

- **The timestamps** are the commit "Stamp one phone's calls in 32 at each step, for measuring only", which is reverted. Each span is read off one machine's clock, and the parts add up. *Typical* is the mean of the middle tenth, which had 1,678 and 1,248 recoveries. The slowest 1% had 168 and 125, of which one could not be followed. The report's own medians were 197 and 444 ms, and its p99s 384 and 1,180.
- **The accounts.** Five million had records and an aged past, and all calls went to those. The rest were rows without records, so a box had 17 GB of segments where a real one has about 150. The machines' disks held no more. They had 16 GB of memory, and the page cache was emptied before the load and at each kill.
- **The machines** were virtual, with four cores of an AMD EPYC of family 25, model 17, which has IFMA. Each box was pinned to two. There were 19 gateways and 27 load machines. **The hosts were crowded again,** so we kept the 92 of 140 machines that had lost least to them.
- **The network** was a tunnel, with a round trip of about 2 ms inside a site. It took 0.27 cores of a box's machine, and 0.3 to 0.7 of a gateway's. *Sending* is all time in Linux but that of the threads that write files, so it includes most of the tunnel. *On disk* is those threads' time in Linux, and cores that idle while a disk works.
- *Lag* is how late the generator began calls, at p99. It was 11 ms in calm and 53 with two sites dead, so that column's tail measures the load machines too.

## A returning box

The target of 10 s is missed by all 27 starts: the quickest voted after 12.6.

| seconds, for the median box of a site | in most logs | in the worst |
|---|---|---|
| from loading until a log's snapshot | 2 to 5 | 12 for Frankfurt's boxes in log 0, and 7 for Singapore's in log 2 |
| from the snapshot until the seat | 1 to 3 | 3.9 for Singapore's boxes in São Paulo's log, and 11.8 for the last of them |

Leaders added each learner within a second of its loading. So the time goes into five catch-ups side by side, and a box votes when the slowest ends. **We had two suspects, and both were wrong guesses:**

- *The check of the disk runs flat out until the box serves.* Between loading and voting, boxes read 70 to 570 MB a second, and the store's threads took about one of the two cores.
- *Three followers catch up at a time, with 24 appends of 64 KiB in flight.* Over 325 ms that is 4.8 MB a second.

The commit "Let a traced box rest its check or skip the laggards' turns, for measuring only" has a switch for each, and is reverted. Singapore's nine boxes were killed five times in [the second run](#the-table-again-on-the-final-code), 30 s apart.

| | votes, median s | the last | MB read a second | the box's cores |
|---|---|---|---|---|
| as it is | 18.4 | 21.1 | 439 | 1.3 |
| the check rests | 20.3 | 22.7 | 50 | 0.5 |
| no turns | 16.2 | 22.0 | 457 | 1.2 |
| both | 18.7, of the seven that voted | over 28 | 66 | 0.8 |
| as it is | 18.0 | 24.2 | 450 | 1.3 |

With its check at rest a box had half a core's work, and voted no sooner. So it waits for others: 3 to 8 s for each snapshot, and 2 to 6 more for each seat, most of all in the farthest log. We did not find for what. Tracing the fetch of blocks is the next step.

## The table again, on the final code

`c2475a5c` differs only in the rule for announced moves. We ran it on the same machines half an hour later, when hosts withheld 39 cores from the boxes in calm, against 24. There was no violation. **It was slower, and is the worse of the two runs.**

| | calm: typical | slowest 1% | two sites dead: typical | slowest 1% |
|---|---|---|---|---|
| it took, ms | 266 | 860 | 445 | 1,972 |
| the limit | 141 | 132 | 275 | 342 |
| phone to gateway and back, both calls | 19 | 387 | 51 | 1,305 |
| gateways, and their links | 18 | 142 | 41 | 31 |
| the box's queue and work | 12 | 32 | 30 | 14 |
| the beat | 13 | 13 | 12 | 11 |
| trips between sites | 145 | 208 | 267 | 561 |
| syncs | 11 | 9.2 | 5.3 | 5.5 |
| relays, the way to the leader, and applying | 46 | 57 | 35 | 22 |
| a machine on the way was starved, % | 84 | 98 | 76 | 100 |

The boxes took 41.5 cores, against 40.6, and the parts that grew are those between machines. Lag was 38 and 109 ms, so this run measures the hosts more than the code. Three recoveries were refused while the two sites were dead. The 18 returning boxes voted after 17.6, 25.2 and 32.5 s.

The median box never passed 1.6 GB, and all but one stayed under 1.9. **One box reached 3.9 GB,** three minutes after it had returned, and then fell back to 1.9. It had been the last to load and to vote. Its ledgers had grown by only 0.2 GB, and we did not trace the rest.

## Where 45 boxes break

These are steps of 10 s in peak's mix, with 5 million accounts, 31 gateways and 63 load machines.

| offered a second | served | median, ms | p99 | recoveries failed | the busiest box's cores | lag, ms |
|---|---|---|---|---|---|---|
| calm: 62,000 | 60,400 | 264 | 830 | none | | 71 |
| 92,000 | 87,600 | 267 | | 1.2% | | 2,680 |
| 121,000 | 116,700 | 243 | | 3.0% | 1.4 | 1,650 |
| 151,000 | **130,100** | 380 | | 3.5% | 1.6 | 1,520 |
| 176,000 | 92,300 | 5,580 | | 32% | 1.8 | 2,000 |
| two sites dead: 47,000 | 45,400 | 468 | 1,130 | 2 | | 47 |
| 62,000 | 60,100 | 540 | 1,500 | 5 | | 98 |
| 77,000 | 74,700 | 599 | 2,080 | 27 | | 163 |
| 92,000 | **88,000** | 667 | 2,900 | 0.09% | 1.9 | 179 |
| 119,000 | 68,600 | 3,980 | | 19% | 1.8 | 668 |

**In calm the load machines gave way first,** so 130,000 is a floor. From 92,000 on, some of Virginia's had no idle time, and dropped about as many calls as failed. No other site had 1% of failures until the last step. Boxes began to refuse opens at 151,000, mostly in Virginia. The busiest vault's thread took 0.7 cores.

**With two sites dead, Virginia gives way,** at about three times peak. It serves four fifths of all people. Its boxes took 1.4 to 1.9 cores while the other 18 took at most 1.0, and its gateways refused 13,000 calls a second. The generator was late there too.

## The storm: still missed

It has 15 boxes with two sites dead, and half of its tries are wrong. All rows but the first two let the sites die under a lighter load, and then offer the storm for 30 s.

| a box's cores | million accounts | offered a second | served | p99, ms | recoveries failed | lag, ms |
|---|---|---|---|---|---|---|
| 2 | 10 | 78,000 | 68,600 | | 15% | 60 |
| 4 | 10 | 79,000 | 72,800 | | 9.5% | 58 |
| 2 | 5 | 73,000 | 60,800 | | 8.9% | 34 |
| 2 | 5 | 55,000 | 52,500 | 4,650 | 0.10% | 28 |
| 4 | 5 | 73,000 | 68,300 | 5,560 | 0.16% | 32 |
| 4, with four times the bound on late attempts | 5 | 73,000 | 68,600 | 4,270 | 0.04% | 58 |
| 2, final code | 180 | 73,000 | 42,000 | | 36% | 35 |
| 4, final code | 180 | 69,000 | 51,800 | | 15% | 45 |

In the first two, 35 to 37% failed while the sites returned, and 19 to 24% in the 20 s after. They had 38 gateways and 56 load machines, the next four 35 and 76, and the last two 28 and 64. The last two also dropped 96,000 and 17,000 calls.

- **The boxes' CPU gives way.** Pinned, they took 1.6 to 1.95 cores. Given four they took about 2.2, since the tunnel, Linux and the host left the machine only 0.5 to 0.9 idle. So *four cores* here are about three. Gateways took 11 cores in all.
- **A wrong guess:** that `FLEET_BACKLOG_ATTEMPTS` held back boxes that had cores to spare. We changed that one constant in the built program, and it served the same.
- **A guess that we could not confirm:** that small ledgers make the storm look worse. On 5 million accounts the store's threads jump from 1 core to 4 or 5, on all boxes at once, 12 and 28 s into the storm, and refusals jump with them. That fits the splitting of partitions. With 180 million accounts those bursts went, but the runs were worse. In the first, two of the nine boxes lost 1.5 and 2.5 cores to their hosts, and a commit needs eight.
- **The last run collapsed, and we do not know why.** From 26 s into the storm, eight of its nine boxes took no calls for parts of each second, and service fell to 4,000 a second. Every log had a leader, no host was starving them, and they logged nothing. The store's threads had just gone from 2.6 cores to 4.4. The load ended 4 s later, and the audit was answered.
  Its counters narrow that a little. In one second a box ended 6,000 to 14,000 calls with `no_majority`, mostly at a mean age of 0.5 to 1.4 s, and in another none. Only `Requests::dismiss` ends waiting calls so, and it ends them all. Every sample of `ready` was 1. So a box seems to stop serving for a moment, and throws away all that it had in flight.
  The obvious suspect is `backlog_bytes`, but changed rows stayed level at 350 MiB for five logs. We could not tell which state it entered, since a box neither logs nor counts such a moment.

Before their storms, those last two fleets served **peak with two sites dead.** On two cores no recovery failed, the p99 was 918 ms as the sites died and 820 after, and Virginia's boxes took 1.6 to 1.7 cores. On four, one failed, with 1,700 and 806 ms.

## Calm after an outage: still missed

The boxes of three sites in five stop for 4 s. There are five boxes of one core.

| calls a second | calm after, s | `backlog_s` | recoveries failed after it | lag, ms |
|---|---|---|---|---|
| 10,000 | 9 | 3.1 | 0.02% | 16 |
| 15,000 | 21 | 7.7 | 11% | 29 |
| 20,000, on the best machines | 20 | 8.7 | 9.5% | 22 |
| 20,000 | over 25 | 5.7 | 27% | 50 |

In the third run, nothing was served for 1 s more, while three logs elected leaders. **From then until calm, the boxes took 4.5 to 4.9 of their five cores,** so they do not wait. They waste: for 3 s they refused 44,000 to 117,000 finishes a second, which gateways sent on to far boxes. They released 14% more keys than phones got, against 1% at peak. Service then dipped to 13,000 a second, as two logs were handed home.

## By turns

Each build ran three times on the same machines, with its own generator, in a rotating order. This is peak on 45 boxes with 2 million accounts. No recovery failed, and lag was 5 to 26 ms.

| | `737e699a` | `dc6ddb20` | 0.3.0 |
|---|---|---|---|
| calm: median, ms | 200, 207, 195 | 186, 190, 193 | 201, 212, 197 |
| p99 | 478, 408, 482 | 408, 282, 403 | 376, 462, 399 |
| boxes' cores | 24.9, 24.6, 23.8 | 24.5, 24.1, 24.3 | 26.6, 28.5, 25.3 |
| gateways' cores | 4.0, 3.9, 4.0 | 4.5, 4.4, 4.5 | 4.4, 4.7, 4.4 |
| cores withheld from gateways | 13, 15, 13 | 10, 9, 12 | 7, 16, 11 |
| a right try's commit, mean ms | 165, 168, 159 | 160, 163, 162 | 172, 176, 171 |
| two sites dead: median, ms | 402, 423, 400 | 403, 382, 390 | 386, 398, 409 |
| p99 | 857, 967, 971 | 831, 752, 964 | 831, 878, 1,090 |
| boxes' cores | 15.6, 15.4, 15.6 | 16.4, 15.8, 15.0 | 18.3, 18.3, 18.7 |

- **Today's code was slower than `dc6ddb20` in all three rounds,** by 2 to 17 ms at the median. The commit took about the same, so the loss is between phone and box. The gateway's new pauses cost 2 ms by design, and it took a tenth less CPU.
- **Naps save these boxes nothing at peak.** The vaults' threads woke a fifth less often, and took 9.4 to 9.8 cores either way.
- **Against 0.3.0** the wait is the same, and boxes take 9% less CPU in calm and 16% less with two sites dead. An earlier pair, on more crowded machines, had 212 ms and 22.7 cores against 0.3.0's 198 and 25.9.

**Full boxes are slower too.** Fifteen boxes of one core, with two sites dead, were offered 40,000 calls a second of the storm's mix. Lag was 10 to 26 ms.

| | `c2475a5c` | `dc6ddb20` |
|---|---|---|
| served a second | 27,900, 26,700, 27,600 | 28,900, 27,900, 29,700 |
| boxes' µs a try | 308, 316, 312 | 306, 299, 287 |
| cores withheld from boxes | 6.4, 6.2, 5.2 | 2.0, 6.1, 3.8 |
| from gateways | 26, 23, 22 | 19, 15, 18 |

That is 3 to 7% less in each round, and 4% in the one where boxes lost the same to their hosts. Gateways lost more under today's code in all six rounds of both tables, which is hardly chance: a thread that sleeps more often may wait more for its host. We did not find which of the 39 commits costs it.

## What stands in the way of twice the limit

| | times the limit | what stands in the way, and the measurement |
|---|---|---|
| the typical recovery | 1.4; 1.6 to 1.9 on starved hosts | Nothing. |
| the slowest 1%, in calm | 2.7 | These hosts: 91% of them crossed a starved machine. It needs machines of one's own to say what is left. A quarter took a far lane or a second commit, which would remain. |
| the slowest 1%, with two sites dead | 3.3 | A new phone's search for a live gateway: 569 of the 898 ms over the limit lie between phone and gateway. Some of that is the late generator's. |
| a box's CPU | 8 | Every box logs, applies and compacts every try. Of 40.6 cores, calls took 11.5, the vaults' threads 11.9, the stores 11.5 and the journals 4.8. Only calls are spread over boxes, and they are at 2.2 times the cryptography. |
| a returning box's vote | 14 | Loading takes 4 to 7 s on an unstarved box. The rest is waiting for snapshots and seats, and neither CPU nor the laggards' turns. |

The checker judged one account in four or eight in each of 34 runs, with 61 to 331 ms of slack for clocks, and found no violation. They took 720 core-hours. Not run: other maps, a phone's link, a processor without IFMA, slow syncs, and the time until a box of this size is whole.
