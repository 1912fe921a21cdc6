# Sealed calls on 45 machines, beside the first version

These runs led up to `06d61c3`, and were the main figures until hedges and the one queue. [docs/performance.md](../docs/performance.md) has the later ones.
They used other machines, on which a try's cryptography took a third less time, so their waits and CPU cannot be set beside those.

## On a phone's link

At peak, in ms, for each of three runs. No call failed. The *first version* gave each phone a TLS connection to a box, and ran on the same machines.

| link | first version | cold | prepared | HTTPS only, cold | HTTPS only, prepared |
|---|---|---|---|---|---|
| none | 120, 120, 126 | 124, 127, 127 | | | |
| *target* | | *no worse:* **missed** | | | |
| good: 60 to 80 ms, 0.5% lost | 726 (one run) | 305, 294, 296 | 210, 205, 201 | 637, 634, 635 | 210, 217, 204 |
| *target* | | *320* | *210* | *650* | *230* |
| poor: 250 to 300 ms, 2% lost | 1,890 (one run) | 738, 737, 736 | 428, 427, 427 | 1,600 in all three | 424, 484, 463 |
| *target* | | *850* | *450* | *1,900* | *1,000* |
| good, with an MTU of 1,500 and loss in both directions (one run) | | 292 | 200 | 634 | 317 |

All eight targets on mobile links are met, one of them with nothing to spare. With no distance the first version is up to 7 ms quicker, since
it has no gateway and batches for less long. Its median is 100 ms, and ours 107. Enrollments take about 80 ms more than a cold recovery.

An earlier run on each link, with five gateways in the busiest site in place of eight, had 312 and 1,390 ms for prepared HTTPS.
[The journal](tuning-on-45-machines.md) has that, and what the second copy of each datagram costs and gains.

## Waves, floods and faults

Cold tries with no distance to the phone, in ms. A fault hits the busiest site, which has 35% of the people, and each phase holds both its
beginning and its end. No honest call failed. Rows with one figure are from one tour of all the phases. The last column has two tours of earlier commits.

| | target | everyone | the worst other site | | earlier |
|---|---|---|---|---|---|
| peak | 110 | 124, 127, 127 | | **missed** | 127, 146, 201 |
| a wave: twice peak, 80% of it in one site | 300 | 170, 156, 154 | | met | 207, 445, 198 |
| a flood of 300,000 hostile calls a second | 200 | 156, 161, 156; owners of attacked accounts 163 | | met | 159, 183, 180 |
| the same with 60% of everyone in one site, and forged calls sent straight to boxes | 200 | 196; owners 204 | | **owners missed** | 167, 211 |
| that flood, and the site killed | 450 | 707 | 454 | **missed** | 583, 1,330 |
| the site killed | 350 | 313, 314, 320 | 143 | met | 461, 418, 458 |
| only its boxes | 350 | 311 | 157 | met | 380, 454 |
| one gateway | 350 | 160 | 171 | met | 216, 156 |
| the site paused | 550 | 479 | 201 | met | 532, 502 |
| cut off | 550 | 546 | 190 | met, narrowly | 530, 549 |
| flapping | 550 | 563 | 180 | **missed** | 547, 574 |
| 22 boxes wiped and gone | 350 | 248 | | met | 531, 341 |
| while they rebuild | 350 | 209 | | met | 185, 260 |
| a planned restart of every box and gateway, in 38 s | 150 | 169 | | **missed** | 309, 191 |

The target for other sites is 240. Where a row has three figures, the last of its *earlier* ones is from the same tour as the single figures.

- **The dead site's own phones** wait about 445 ms, and 530 to 580 while it is silent. They must notice, and then cross to another site twice.
- **The flood with a dead site** was run before phones learnt to leave a dead site sooner, and its load machines were up to 20 ms behind. We did not trace it further.
- **Peak** cannot reach 110 here with any setting that [we tried](tuning-on-45-machines.md#few-boxes-or-many-and-the-beat). The commit alone is about 100 ms, and these machines stall for 10 to 60.
- **A planned restart** hands over each log, which takes a round trip. Fifteen calls that began in that phase's last second failed, because the next phase took the majority away.
- **Without a majority,** 99% of apps were told so within 1.5 s, against a target of 2. When it returned after 30 s, the calls that began 1, 2 and 3 s later had a p99 of 1,150, 529 and
  180 ms. That meets the target of 240 within 4 s, which the two earlier tours missed. The load machines dropped 492 calls in that crowd.

## CPU

In µs for a try, at peak, in three runs, with two of the first version's between them. The cryptography alone takes 139 to 159.

| | boxes | gateways |
|---|---|---|
| the first version, with no distance | 797, 817, 838 | |
| the same, on a good and on a poor link | 900 and 1,256 | |
| **now, with no distance** | **438, 434, 451** | **95, 97, 97** |
| now, cold, on either link | 426 to 490 | 112 to 132 |
| now, by HTTPS only, cold | 420 to 444 | 483 to 911 |

A box spends 54% of what the first version did, so **the target of half is missed**. Boxes and gateways together spend two thirds, which meets theirs.
Of a box's 434 µs, 242 are the calls and their cryptography, 151 replication and applying on all 45 boxes, and 40 the disk. The sites send each other 14 MB a second.

Five boxes at half of peak, on one machine of 32 cores, spent 553, 552 and 546 µs, where the first version spent 718, 719 and 706 in turn with them. That is 2.3 times
the cryptography on that machine, and **misses the target of 1.75**. Their gateways spent 110.

## The limit

One run of an earlier commit, with 20 s at each rate.

| tries a second | p50 | p99 | box CPU | the median box's machine is busy | the median load machine |
|---|---|---|---|---|---|
| 60,000 | 114 | 141 | 400 | 12% | 29% |
| 100,000 | 122 | 157 | 380 | 21% | 41% |
| **150,000** | 132 | **176** | 363 | 43% | 55% |
| 200,000 | 148 | 1,170 | 353 | 55% | 64% |
| 250,000 and 300,000 | | failed | 365 | 62% | 89% |

The target of 150,000 within 240 ms is met. **We did not find the fleet's own limit.** At 200,000 one site's load machines fell 700 ms behind, while the
other sites stayed under 220 ms. Beyond that all were full, and about 225,000 a second were served. By arithmetic the boxes' CPU, which they share with the tunnels, would end
between 270,000 and 360,000. The thread that applies every command [is not the limit](applying-a-try.md).

At nearly twice their limit, three boxes of one core each kept 89, 84 and 76% of their best throughput, which **misses the target of 90%**. The other apps were told
`overload` after 1.5 s, and the waits took 11 s or more to come back. [The journal](twice-the-limit.md) has the likely cause, and why those runs were not clean.

## Conditions

- 45 virtual machines of 4 cores, 9 in each of 5 sites, with 80 ms between each pair and an MTU of 60,000. There were 21 gateways (8, 6, 3, 2 and 2) and 45 load machines,
  all of 4 cores, in the same sites. Boxes had [`widen-links`](../deploy/widen-links), and stand-in chips.
- A phone's link is real delay and loss on all that the load machines send. For the run with an MTU of 1,500, 22 load machines stood in a site of their own,
  with the link between it and every other, and that MTU on their routes to and from the gateways.
- The network runs through tunnels that use the machines' cores. The hosts had other tenants, which at times took 3 to 6 of the boxes' 180 cores. The
  tour that gave the single figures ran at such a time, and its peak took 201 ms.
- Each run had a new fleet of 5 million accounts, and each try a new phone. The first version had 1 million, since it had to enroll them first.
- Phases lasted 20 to 45 s. The load machines were at most 20 ms behind in their worst second, except where this page says more.
- The mobile links and the tour ran at `db37f0a`. The rows with three figures, and the MTU, ran at `f11f4ac`. The first version is `8f88994`, and the earlier
  tours are `8d24dbe` and `1f2f7b4`; the first of those also made the climb. [What each run printed](runs/sealed-calls.txt) is kept.

To repeat them, give [tour.toml](../workloads/tour.toml), [link.toml](../workloads/link.toml) and [climb.toml](../workloads/climb.toml) to
[the rehearsal](../bench/rehearsal/README.md). Our repeated runs kept only some of their phases. [The first version's own runs](first-version-runs.md) are in the journal.

## 600 million

One run of [scale.toml](../workloads/scale.toml) at `f11f4ac`, on the machines of these runs. The ledger held 600 million accounts,
none of them mistyped. **80 million had records**, which is what the disks held, and the load was spread evenly over those from an empty page cache.
The load was peak throughout. No call failed, and the checker, which saw every call on half of the accounts, found no violation in 54 million.

| | seconds | p99, ms | in the worst 10 s | box µs a try |
|---|---|---|---|---|
| the same machines with 5 million accounts, three runs | 20 | 124 to 127 | 124 to 127 | 434 to 451 |
| **600 million** | 300 | **132** | **144** | 507 |
| a site's nine boxes are wiped, and stay away | 30 | 278 | 289 | 516 |
| they rebuild | 120 | 275 | 304 | 626 |
| another site is killed for 20 s, and restarts | 120 | 394 | 475 | 1,205 |
| the rebuild goes on | 210 | 273 and 275 | 305 | 633 and 651 |

A fifth of the people live in the wiped site, and cross to another twice for a try. That sets the p99 of 275. While it rebuilt, one other site had a window of 468 ms,
which we did not trace. The boxes loaded their ledgers in 51 to 87 s.

**That rebuild did not finish,** and never reached its records. [The causes have been mended](a-rebuild-that-finishes.md) since.
