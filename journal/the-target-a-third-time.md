# The target on separate machines, a third time

**Problem.** [The last runs](the-target-again.md) missed peak, a site's death, a rotation and the world map's storm, and [large disks](limit-and-size-at-scale.md#3-large-disks) missed their p99 and the rebuild.
Boxes, gateways and phones have been changed since for each of those, and measured at a fraction of the load or with files in memory. 32 cores cannot hold the whole load.

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes of two cores, with aged accounts.

1. At peak on the three maps, is each site's p99 within 30 ms of its limit? Does a site's death add at most 130 ms to the worst window on the even map? Does a rotation add at most 10%?
2. In the storm and the sites' return, on the world and the even map, is the p99 under 1 s, with no failure and no false `no_majority`?
3. On large disks, is the p99 at peak within 10% of that with a million accounts, and does a wiped site rebuild at 200 MB/s a box? How much memory does a box take, and how soon does a killed one vote?

Each box needs a machine of its own. The storm gets the last runs' 23 gateways, and 35 load machines in place of 45, since the generator is cheaper. Those that peak does not need are given back after the storms.

## Method

[The rehearsal](../bench/rehearsal/README.md) ran with `--lean --box-cores 0,1` on `6e0c5e6f`. We added `--lean` to its call of `hushvault fill`. The box had link-time optimisation, one codegen unit and jemalloc, with huge pages on `madvise`. **Each figure is from one run,** and the last runs were on other machines, so a small difference means nothing.

- Each box, gateway and generator had a virtual machine of four cores: an AMD EPYC of family 26, model 2, with IFMA. Peak had 19 gateways and 21 load machines. The network was a tunnel, which takes CPU on every machine and adds to every hop.
- Boxes got the machines of each site that lost least to their hosts in a probe of 6 s, and gateways the next best. The table has the cores that hosts still withheld, as the least and the most of the phases' means, in sections 1 and 2.

| cores withheld, of four | the median machine | the worst |
|---|---|---|
| boxes | 0.03 to 0.15 | 0.3 to 1.9 |
| gateways | 0.09 to 0.43 | 1.0 to 2.3 |
| load | 0.06 to 0.30 | 0.6 to 2.2 |

The checker judged every call of seven runs, and found no violation. Its slack for clocks was 22 to 91 ms. **The eighth, on large disks, could not be judged.** The storm had 10 million accounts and peak 5, which fit in the page cache.
In the median second, generators were 4 to 11 ms late at p99, but **22 to 30 ms while the storm's two sites were dead.** So 35 load machines were barely enough.

## 1. Peak and a site's death: still missed

This is `tenth-year-site-loss.toml`, with 34,000 calls a second. Waits are of recoveries. None failed, and no app was told `no_majority`.

| ms, by site | limit | median | p99 | p99, from 9 s after site 0 died |
|---|---|---|---|---|
| even | 80 | 113, 113, 114, 114, 111 | 158, 147, 144, 164, 139 | 398, 205, 164, 144, 140 |
| atlantic | 65, 40, 65, 70, 110 | 98, 72, 98, 100, 142 | 238, 120, 132, 137, 175 | 431, 236, 205, 178, 228 |
| world | 90, 145, 145, 175, 165 | 128, 177, 180, 212, 195 | 292, 217, 293, 621, 521 | 567, 265, 261, 265, 245 |

- **No site is within 30 ms, and the p99 is no better than last time.** The median alone is 30 to 38 ms over. On the even map the p99 is 59 to 84 over, a commit took 99 ms on average with syncs of 2, and the busiest box took 1.1 cores.
  [On quiet cores at a quarter of peak](who-waits-longest.md) the median is 15 to 19 over. These runs cannot say how much of the rest is the load's, and how much the tunnel's and the hosts'.
- On the world map the first three seconds again had a p99 of 519 to 704 ms, and the other calm ones 221 to 345. We still do not know why.
- **A site's death adds 193 ms** on the even map: the worst 10 s had a p99 of 166 ms before, and 359 as it died. A later window had 385, which is **219** more. The target is 130, and it was 245.
  The dead site's people, whose phones are all new, kept a median of 320 ms. On the other maps the worst 10 s had 400 and 591 ms.

## 2. The storm: met on the even map, missed on the world map

This is `storm-and-return.toml`.

| | calls served a second | p50, ms | p99 | last time | recoveries failed | told `no_majority` |
|---|---|---|---|---|---|---|
| even: two sites die | 70,700 | 183 | 738 | 791 | 0 | 0 |
| **the storm** | 76,800 | 178 | **606** | 752 | 0 | 0 |
| they return | 76,800 | 139 | 397 | 509 | 0 | 0 |
| 20 s later | 75,200 | 124 | 216 | 295 | 0 | 0 |
| world: two sites die | 68,000 | 416 | **5,280** | 6,160 | **1,014, or 0.17%** | 0 |
| **the storm** | 76,700 | 394 | **1,010** | 1,780 | **8** of 1.1 million | **1** |
| they return | 78,300 | 296 | 1,040 | 1.8% failed | 0 | 0 |
| 20 s later | 75,900 | 202 | 292 | 393 | 0 | 0 |

In the storm a try took 179 and 188 µs, and the busiest box 1.6 and 1.9 of its two cores. Gateways shed 1,080 and 520 requests a second. Returning boxes were seated in 7 to 8 s on the even map, and 12 to 14 on the world map.
The largest box reached 675 and 663 MiB. On the world map it was 540 last time.

**The return no longer fails calls, but the deaths still do on the world map.** Nearly all that failed, with 33 enrollments, began within three seconds of them. The two orphaned logs had leaders after 1.1 s.
But for two seconds only 19,000 to 25,000 calls were served in each, commits rose to 925 ms, and the living boxes shed up to 14,000 opens a second. Then Singapore's leader, which lived, lost its log and was elected again.
No box lost over 0.8 cores to its host in any of those seconds. The sites die 2 s into the load, so within the slow start that peak also shows on this map. We did not part the two.

## 3. A rotation: met for its first 90 s

The load was the mix of `peak.toml` on 5 million aged accounts, on the even map, with `--rotate-at 30`. No recovery failed. The median box lost 0.12 to 0.18 cores to its host, and the worst 0.5 to 1.

| | seconds | p50, ms | p99 | p99 of the worst 10 s | boxes' µs a try |
|---|---|---|---|---|---|
| calm | 25 | 113 | 159 | 164 | 311 |
| rotating | 20, 25, 45 | 112, 113, 113 | 154, 152, 154 | 164, 168, 169 | 324, 350, 347 |

It added nothing to the p99, and 3% to the worst window's. A like run last time added 18 to 45%. **The rotation had not ended when the load did,** so its end was not measured.

## 4. Large disks: the p99 is met and the rebuild missed, in a run that was not judged

**This run failed.** One load machine was lost, and we do not know why. It had reported the end of its load, but its history went with it: 4% of the calls, on accounts that the others used too. So the checker did not run.
The figures are from the boxes' logs and meters, and from the other 20 machines' histograms, which we added up ourselves. On those no recovery or enrollment failed, and no app was told `no_majority`.

The options were again `--ledger 450000000 --young 0.58 --bare 0.42 --cold`, which gave each box 18.0 GB of segments. The load was that of section 3, for 200 s. Site 3's boxes were killed after 40 s, and site 2's wiped after 60.

| | target | got | last time |
|---|---|---|---|
| calm p99 over 30 s, against a million accounts | within 10% | **148 against 185 ms** | 472 against 183 |
| the median | | 113 against 116 ms | 143 against 126 |
| a wiped site's rebuild | 200 MB/s a box | **122 to 127:** 142 to 148 s from the start | 233 s |
| most resident memory | 4 GB | 1.63 to 1.70 GB, and 2.04 in a rebuild | 1.55 to 1.66, and 2.3 |
| from a kill until it is seated in every log, with a cold cache | 10 s | 7.5, 7.9 and 8.2 s, of which it was held dead for 1 | 6.6, 6.6 and 10.5 |

- **Large disks are not faster.** The run with a million accounts was noisier: its worst box lost 1.5 cores, against 0.4 here. Section 3's calm 159 ms, on 5 million, is the fairer match. Last time the processor was older, and the hosts withheld much more.
- The rebuild's rate counts segments alone. By last time's 19.4 GB for the whole disk it is 131 to 137 MB/s, against 83. The first 15 to 25 s brought almost no segments, and then they came at 130 to 200 MB/s, with about one of the two cores idle. We did not find what holds them there.
  The load and the meters ended 5 to 13 s before the rebuild did.
- During the rebuild the p99 by site was 294, 157, 366, 149 and 152 ms. The median box lost 0.11 cores to its host, and the worst 0.3.

All the runs took 155 core-hours.
