# The target on separate machines, again

**Problem.** [The first runs](the-target-at-scale.md) missed the storm and peak, and gave no figure for a rotation. Boxes, gateways and phones have been changed since, for what those runs showed. 32 cores still cannot hold that load.

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes of two cores, with aged accounts.

1. Is the storm's p99 now under 1 s, on the even and the world map, also while the dead sites return?
2. Does the fleet take 20,000 enrollments a second on both maps?
3. What are the waits at peak on the three maps, and what does a site's death add?
4. What do a rotation, and a million deletions, add to the waits at peak?

## Method

[The rehearsal](../bench/rehearsal/README.md) ran with `--lean --box-cores 0,1` on `d4ee4d52`, whose box had link-time optimisation. **Each figure is from one run.**

- Each box, gateway and generator had a virtual machine of four cores: an AMD EPYC of family 26, model 2, with IFMA. The storm had 23 gateways and 45 load machines, and the others 17 and 24.
- **Boxes got the machines that lost least to their hosts** in a probe of 8 s, and gateways the next best. The worst box still lost 0.2 to 1 core in the storm's phases, and up to 1.9 in the others. The worst gateway lost up to 1.8, and the worst load machine 2.3.
  The first runs had no such choice and no link-time optimisation, so not all of the gain is the code's. The network was a tunnel again.
- The storm had 10 million accounts, and the others 5 or 6. All fitted in the page cache. [Large disks](limit-and-size-at-scale.md#3-large-disks) cost a third more CPU, which the storm does not have to spare.
- All nine runs had every call of the workload checked, with no violation. The checker's slack for clocks was 39 to 99 ms. No server died, and none logged a damaged block.
- Generators dropped nothing, and were 3 to 9 ms late at p99, but for the storm on the world map.

## 1. The storm: met on the even map, missed on the world map

This is `workloads/storm-and-return.toml`. Waits are of recoveries, in ms.

| | calls served a second | p50 | p99 | failed |
|---|---|---|---|---|
| even: two sites die | 70,700 | 189 | 791 | none |
| **the storm** | 76,600 | 195 | **752** | none |
| they return | 76,800 | 148 | 509 | none |
| 20 s later | 75,500 | 131 | 295 | none |
| world: two sites die | 66,100 | 481 | 6,160 | 0.24% |
| **the storm** | 76,900 | 446 | **1,780** | 27 of 1.1 million |
| they return | 76,100 | 409 | | **1.8%** |
| 20 s later | 78,500 | 218 | 393 | none |

In the first runs 5.7% and 30% failed in the storm. Now a try took 182 and 190 µs, and each of the nine boxes 1.44 to 1.74 cores. On the even map three single seconds had a p99 just over 1 s.

**On the world map the storm's p99 is not clean.** One load machine in a dead site had no core free, which made generators 158 ms late at p99, and one starved gateway shed 1,080 requests a second.
But the other dead site's people had a p99 of 1,500 ms too. The living sites had 619, 920 and 568. Six apps were falsely told `no_majority`.

**The return still makes it worse there.** Boxes took 13 to 16 s to be seated, against 8 to 10 on the even map. Meanwhile the returned gateways sent 59,000 requests a second to distant boxes, and the nine shed about 25,000.
We suspect that those gateways draw their phones back before their own boxes serve, and that the longer way causes hedges. Nothing was tried against it.

## 2. Mass enrollment: met on both maps

| 20,000 a second | median, ms | p99 | the busiest box's cores |
|---|---|---|---|
| even | 192 | 230 | 0.98 |
| world | 320 | 545 | 1.04 |

No call failed, and all 641,612 keys of each run came back.

## 3. Peak: nearer, and still missed at every site

This is `tenth-year-site-loss.toml`, with 34,000 calls a second. No call failed. The target is a p99 within 30 ms of the limit.

| ms, by site | limit | median | p99 | limit without site 0 | p99, from 9 s after its death |
|---|---|---|---|---|---|
| even | 80 | 116, 111, 109, 112, 111 | 160, 151, 139, 157, 150 | 80 | 419, 157, 140, 135, 162 |
| atlantic | 65, 40, 65, 70, 110 | 99, 76, 98, 105, 143 | 147, 284, 138, 163, 174 | -, 95, 125, 95, 130 | 464, 172, 226, 184, 193 |
| world | 90, 145, 145, 175, 165 | 134, 183, 183, 207, 198 | 227, 292, 233, 590, 546 | -, 165, 160, 205, 165 | 657, 252, 243, 290, 222 |

- The median is 29 to 44 ms over. On the even map the p99 is 59 to 80 over, and a commit took 99 ms on average, with syncs of 2.
- On the atlantic map gateways shed 92 requests a second when calm, which we take for the cause of the 284.
- On the world map the first two seconds had a p99 of 670 ms, and the other calm ones 224 to 355. Mass enrollment began in the same way. Every log's leader was at home, and we do not know the cause.
- **A site's death adds 245 ms** to the p99 of the worst 10 s on the even map, against a target of 130. It was 285. These phones are all new, so each must find out for itself. That site's median was 319 ms.
  On the other maps the worst 10 s had 438 and 652 ms.
- After nine typos the p99 was 194 ms on the even map, against 153 with none.

## 4. A rotation, and a million deletions

The load was the mix of `peak.toml` on aged accounts, on the even map. No recovery failed.

| | seconds | p50, ms | p99 |
|---|---|---|---|
| first run: calm | 25 | 117 | 164 |
| rotating | 20, 25, 50 | 121, 117, 120 | 194, 196, 237 |
| second run: calm | 20 | 111 | 151 |
| deleting | 110 | 112 | 160 |
| deleting and rotating | 110 | 114 | 180 |
| deleting, and the rotation's last 40 s | 110 | 115 | 183 |
| the last 5 s of deletions, then calm | 40 | 111 | 162 |

**A rotation at peak now ends, after 150 s,** on disks of 1.4 GB. In the first run it had not ended when the load did, after 95 s. It added 18 to 45% to the p99 in the first run and 13% in the second, against a target of 10%. Some of that may be the machines'.

**The million deletions took 335 s** with `hushvault batch --resume --rate 3000`, and none failed. We killed the job after 58,476, and it resumed. They were of fillers, so the checker did not see them, but all of a sample of 20,000 were locked afterwards.

## What else went wrong

The last two runs failed to start at the first try, since we had not written their workloads' files.
