# Where a right password's milliseconds go

**Problem.** [On separate machines](the-target-at-scale.md#3-peak-missed-at-every-site) a commit took 104 ms where the round trip is 80, nine typos added 130 ms to the p99 on the world map, and a site's death added 285.
We found two races of our own, and mended them. **A site's death still misses its target, and nothing here ran at peak.** Runs on processes had five cores of a busy machine, and disks in memory.

## The commit

`table_of_waits` runs the real boxes in virtual time, at a tenth of peak, with syncs of 3 to 5 ms. For *jitter* we also delayed each frame by 0 to 4 ms, and let syncs take up to 8.
Each cell is the worst site's median / p99 over its limit in ms, inside the boxes, and then a box's syncs a second. There are 15 boxes, one seed, and each change is by itself.

| | even | world | even, with jitter |
|---|---|---|---|
| as it is | 13 / 20; 55 | 15 / 25; 103 | 26 / 43; 75 |
| a beat of 8 ms | 11 / 15; 83 | 12 / 18; 160 | 25 / 36; 129 |
| no relays | 12 / 20; 192 | 13 / 21; 219 | 23 / 39; 168 |
| a relay feeds its whole site | 13 / 20; 83 | 14 / 23; 156 | 27 / 43; 113 |
| no spacing between syncs | 13 / 20; 55 | 15 / 24; 106 | 26 / 44; 75 |
| a relay waits for no other log | | | 26 / 43; 154 |
| a relay holds no acknowledgement | | | 26 / 42; 76 |

Of the 13 ms, 6 are half a beat, 1 is the batch's head start, and 4 or 5 the sync. **No timer is worth removing,** and jitter alone gives an excess like that of the real machines: a try crosses six links, and waits for the eighth of 15 boxes.
The journal's sync and the chip's must stay in series, or a power cut could leave the mark ahead of the disk.

We guessed that feeding half a site holds up the world map. It does not, since a beat there has several rounds. It costs 11 ms on the even map with two sites down, where feeding all takes 46% more syncs.
That is the storm, which lacks CPU and not milliseconds, so "Feed all of a site of three in each round" is reverted.

**One wait bought nothing.** A leader waits up to 3 ms for a neighbour's batch. But a batch that had missed the last beat counted as this one's. So a box that was over 1.2 ms late, and had missed once, went on missing every beat.
Now only a batch from the second half of the beat ends the wait.

| median / p99, even map, three tenths of peak | before | after |
|---|---|---|
| 1.5 ms one way within a site | 15 / 22 | 15 / 22 |
| 2.2 ms | 27 / 36 | 17 / 24 |
| 2.2 ms, and up to 3 more on every link | 34 / 45 | 29 / 46 |

With 45 boxes, whose batches are often empty at this rate, it changed 2 ms at most, either way. On 15 processes that were short of cores, three alternated pairs had medians of 149, 154 and 177 ms before, and 156, 117 and 139 after,
at 1,039 to 1,180 and 1,017 to 1,195 µs a try. That is too noisy to prove a gain. Whether the separate machines met this race is not known.

## After nine typos

We first blamed attackers, who can shut an owner's lane. But in the histories the slow tries were those that came straight after a sixth or later typo.

`wrong` is answered once every lane has heard of the hold. The batch with the [copy](shutting-far-lanes.md) should be what tells the far lane, but a batch is hurried only twice a beat. Another box's batch could then get there first.
The next try found that lane not yet shut, and took one more round trip. Now a copy always leaves at the next poll.

| world map, 5 boxes, 1,500 recoveries a second, most accounts worn; three alternated pairs | before | after |
|---|---|---|
| attempts that met a lane not yet shut | 182, 83, 99 | 48, 19, 24 |
| first pair: p99 after no typo, and after nine | 209, 216 | 203, 206 |
| first pair: Oregon's p99 after eight, and Frankfurt's after nine | 305, 313 | 180, 183 |
| first pair: São Paulo's p99 after nine | 229 | 356 |
| the other pairs: p99 after none, and after nine | 376, 390; 796, 812 | 230, 235; 244, 259 |
| µs of box CPU a try | 1,138, 865, 834 | 1,154, 937, 957 |

In the other pairs the machine was starved, and most of all before, so neither their waits nor their CPU compare. The cost is at most one more batch for each commit that holds such a typo. We did not measure it in a storm.

What is left are tries that overlap a wrong one, and accounts whose ninth typo was judged in another lane, as São Paulo's were in the first seconds, before its log had gone home. That shuts the usual lane for good.
Keeping the most used lane would cure it, and would slow an owner who has moved. We left it.

## Each kind of try

Medians in ms, from one run of 50 people, ten in each site, on 15 boxes with no other load.

| | target | even | world |
|---|---|---|---|
| right, young account | | 98 | 163 |
| right, after six to nine typos | within 10 of that | 98 | 164 |
| wrong, the first five and the last five | 280; 560 on the world map | 273, 273 | 553, 552 |
| right, 30 ms behind a wrong one | 280 on the even map | 272 | 522 |

At 1,500 recoveries a second the world map's `wrong` was also 553.

## A site's death

A new phone cannot tell a dead site from a far one, and waited 100 ms before it probed another. It now does so after 30, if its person is waiting. No box sees a probe.
A cold phone on a mobile link sends one more, and a prepared or near one none.

One run each, [as before](sites-that-fail.md), on the even map. Each cell is the p99 of the worst 10 s, and the dead site's median.

| | calm | paused, before | after | killed, before | after |
|---|---|---|---|---|---|
| cold | 110 | 538; 452 | **472; 384** | 385; 297 | 382; 295 |
| prepared | 103 | 277; 175 | 275; 175 | 277; 175 | 279; 176 |

So it adds **about 175 ms for prepared phones, and 272 or 362 for cold ones,** against a target of 130. The separate machines' phones were cold.
Such a phone pays 30 ms to notice, 80 for the probe if nothing refuses it, 160 for its two calls, and about 90 if its account has shut that site's lane. So it cannot meet 130. These were ruled out on paper:

- **Sending the `open` in place of the probe** saves 80 ms, but doubles the boxes' work on it for every cold phone on a mobile link.
- **Choosing the second site by the account's name,** so that boxes could spare its lane, saves most worn accounts their 90. But it tells gateways two bits of the name.

An overdue `finish` is now also given as long a way to its box as the `open` took. A gateway whose own boxes are down acknowledges at once, and its calls were hedged in vain. Only a test in virtual time shows that gain.

## Telling of a lost majority

With two sites of the world map cut off, [75 apps were told of it falsely](bugs/cut-site-says-no-majority.md), and now none. With three sites paused for 6 s, apps were told after 1.51 s at the median, before and after, and after 3.05 and 3.24 s at p99.
So that tail was over 2 s already. In those two runs 1.5% and 2.6% of the calls outlasted their 10 s. We traced neither.
