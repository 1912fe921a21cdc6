# The figures that release 0.3.0 gave

These stood in its manual. Most were measured on earlier builds, so the manual no longer gives them as the product's. "This release" is 0.3.0.

A *wait* is that of honest recoveries, without DNS or the phone's stretching. *Peak* is 30,000 recoveries, 2,000 enrollments and 1,000 hostile guesses a second.
Sites are 80 ms apart, unless another [map](../docs/interface.md#maps) is named. All machines were virtual, on AMD EPYCs, and no run gave a wrong answer. [Scale](#scale) has the store's figures, and [benchmarking.md](../docs/benchmarking.md) the tools.

**Only the first two tables are of this release. The others were measured on 0.2.0 or on builds that led to it,** unless they name 0.1.0.

## This release

[The search for the limit](#the-limit) ran on five boxes of one core without AVX-512 IFMA, in turn with 0.2.0. Each figure is the median of three runs, and then their range. [The journal](what-the-fixes-cost.md#with-all-the-fixes-to-a-box) has the commands and commits.

| | this release | 0.2.0 |
|---|---|---|
| the limit: tries a second within a p99 of 240 ms | 13,800 (13,500 to 15,300) | 21,600 (18,100 to 22,400) |
| boxes' µs a try there | 345 (309 to 347) | 211 (210 to 273) |
| the most served a second, at any p99 | 17,600 (16,500 to 18,000) | 23,400 (21,200 to 24,300) |
| served of 26,000 offered a second | 15,200 (15,000 to 16,000) | 23,000 (19,000 to 23,200) |
| p99 at 12,900 a second, ms | 153 (147 to 189) | 109 (109 to 112) |
| on 15 boxes at 100 recoveries a second: median wait for a right password, ms | 95.3 (95.1 to 95.4) | 94.6 (94.5 to 95.1) |
| likewise, for a wrong one | 267 (267 to 268) | 267 in each |

The limit is noisy: one slow step sends a search down for good.

The curves' example `speed` times a box's cryptography. Each figure is the median of [three runs](what-the-fixes-cost.md#the-fixes-after-020) with AVX2 and without IFMA, and then their range.

| µs a try | this release | 0.2.0 |
|---|---|---|
| alone | 220 (215 to 284) | 195 (189 to 303) |
| in a batch of 16 | 181 (177 to 182) | 110 (110 to 115) |

With IFMA, [one rough run](bugs/a-fault-in-the-vectors-costs-guesses.md) puts such a batch at 1.9 times the time of 0.2.0. The limit with IFMA has not been measured again, so expect a lower one than below.
Two more costs have not been timed on their own. A box with a stand-in chip [syncs three times](bugs/two-spoiled-blocks-set-marks-back.md) before it acknowledges an entry, against twice in 0.2.0. A restart [reads the whole disk](../docs/runbook.md#keeping-restarts-short) before the box votes.

## The limit

`hushvault limit workloads/limit.toml` finds the most tries a second within a p99 of 240 ms. Five boxes, [optimised as for a release](../docs/benchmarking.md), had one core each on a quiet machine. Each figure is the median of [three runs](final-timings.md#again-with-jemalloc-long-rounds-and-a-paced-store), taken in turn with release 0.1.0, and then their range.

| builds that led to 0.2.0 | tries a second | boxes' µs a try | against 0.1.0 |
|---|---|---|---|
| with AVX-512 IFMA | 41,000 (37,700 to 43,000) | 109 | 3.1 times |
| without | 21,100 (19,700 to 21,200) | 221 | 2.3 times |

Reading every record from the disk [lowers it by 8%](cpu-on-the-new-store.md#cold-records-and-calm-waits). One box serves [6.8 times as much](calls-in-rounds.md) with eight cores as with one.

| part of a try | µs | method |
|---|---|---|
| a box's cryptography, with IFMA | 74 alone, and 40 in a batch of 16 | the curves' example `speed` |
| a gateway, by datagram | 73 | [3,400 tries a second](a-cheaper-gateway.md#a-third-attempt), without IFMA |
| a gateway, by HTTPS | 368 | likewise, 810 a second, each on a new connection |

## Waits at light load

Medians in ms, from [one run](where-the-milliseconds-go.md#each-kind-of-try) on 15 boxes.

| | even map | world map |
|---|---|---|
| a right password | 98 | 163 |
| a right one after six to nine typos | 98 | 164 |
| a wrong one | 273 | 553 |
| a right one just behind a wrong one | 272 | 522 |

[A site's death](a-sites-death.md) adds 110 ms to the p99 of the worst 10 s, for prepared phones on the even map. For cold ones it adds 197, or 279 if the site is only paused. Those are medians of three runs on five boxes.

## On separate machines

Each cell is [one run](the-target-a-third-time.md) of [the rehearsal](../bench/rehearsal/README.md), on 15 boxes of two cores with IFMA. Phones were cold, the 5 or 10 million aged accounts fitted in the page cache, and the machines' hosts often withheld CPU.
The *storm* is 75,000 tries a second, half of them wrong, with two sites down.

| p99 in ms | even | atlantic | world |
|---|---|---|---|
| peak, at the best and the worst site | 139, 164 | 120, 238 | 217, 621 |
| peak, for the people of a dead site | 398 | 431 | 567 |
| [an enrollment,](the-target-again.md) at 20,000 a second | 230 | | 545 |
| the storm | 606 | | 1,010 |
| the storm, while those sites return | 397 | | 1,040 |

On the world map, **0.17% failed as the two sites died,** and 8 of 1.1 million afterwards. No other call failed. The first 90 s of a rotation of keys add nothing to the p99 at peak.

[45 boxes](limit-and-size-at-scale.md) on noisier machines served peak with no failed call. In two runs their p99 was 316 and 372 ms, or 554 and 629 with a site dead.

## Overload and floods

Past its limit a fleet goes on serving, and refuses the rest. Two seconds after the load falls, the median is within 60 ms of calm. **Give gateways 1.6 times the CPU that the boxes' limit needs,** since refusals cost them throughput.

| `bench/surge/run`, two or three runs on a quiet machine | share of the best rate that is served at three times the limit |
|---|---|
| [boxes are the narrow part](refusing-once.md) | 94 to 100% |
| [gateways are](three-inboxes.md) | 27 to 63% |

In these floods no honest call failed:

| three runs each | ms added to the p99 |
|---|---|
| [8 to 9.5 times the honest tries,](the-storm-on-the-world-map.md) with IFMA | 4 to 9 |
| [replays at 37 times,](floods-that-fill-a-core.md) with a stolen gateway key and without IFMA | 87 to 106 |

## From the tap

These figures are **release 0.1.0's**. [A benchmark that types](../bench/tap/README.md) runs the real clients on four of a server's cores, against five idle boxes. They include the phone's stretching, but not its link.

| ms | wait, p50 and p99 | added by stretching, at p99 | CPU for a screen |
|---|---|---|---|
| the library, typed | 89, 102 | 0 | 1,130 |
| the library, pasted | 128, 149 | 49 | 190 |
| the terminal, typed | 91, 101 | 4 | 1,200 |
| the terminal, pasted | 139, 162 | 62 | 190 |
| Chromium with four workers, typed | 111, 121 | 0 | 1,970 |
| Chromium with four workers, pasted | 201, 227 | 97 | 710 |
| Chromium with one, typed | 112, 125 | 1 | 1,470 |
| Chromium with one, pasted | 296, 321 | 190 | 550 |

On one core a typed password adds 1 ms and a pasted one 157. The pasted figures have huge pages, which phones lack. A native screen takes about 70 MiB, and a tab up to 233.
A page's main thread is held for 44 ms at most, and the example page is 147 kB compressed. Kotlin and Swift wrap the library, and were not timed.

![The wait from the tap, and on each link](waits.svg)

[`bars.py`](../bench/rehearsal/bars.py) draws that from [waits.txt](waits.txt).

## On a phone's link

These figures are from **shortly before release 0.1.0**, on [45 machines at peak](figures-of-0.1.0.md). Each is the p99 of the worst 10 s, in ms. A *cold* try starts from nothing, and a *prepared* one has had 3 s for whatever needs no password.

| | prepared | cold |
|---|---|---|
| a good mobile link: 60 to 80 ms, 0.5% lost | 214 | 322 |
| a poor one: 250 to 300 ms, 2% lost | 428 | 744 |
| everyone has only HTTPS | 237 | 845 |

## Scale

It had served three billion accounts, of which 5 million had records. The rest were rows with no record.

| for each box | measured | method |
|---|---|---|
| memory at peak, with full tables | 1.7 GB, and 2.0 in a rebuild | A |
| from a kill until it follows the logs, before it [reads its disk](../docs/runbook.md#keeping-restarts-short) and votes, with an empty page cache and 1.3 GB of blocks to replay | 7.5 to 8.2 s | A |
| p99 at peak, while merging | 148 ms; with five million accounts, 159 | A |
| each box's rebuild in a wiped site | 125 MB/s; 208 to 250 | A; [three runs on one machine](the-stores-last-targets.md), with the files in memory |
| memory, and from a kill until it follows the logs, with three billion | 1.4 GB; 7.3 to 7.8 s | B, with three boxes at a tenth of peak |
| a single wiped box's rebuild, on two cores | 242 MB/s | B |
| reads a try, cached or not | 1.46 | B |
| disk for an account with up to five typos | 238 B | C |
| a lookup | 3.1 µs of CPU | C |
| a merge | 635 MB/s | C |
| converting 20 million accounts of release 0.1.0 | 71 s, and 860 MB of memory | D |

All ran on busy machines.

- **A:** [one run](the-target-a-third-time.md) at peak, on 15 machines. Each box had two cores and 450 million rows, with as many young segments and blocks as a billion accounts have. A load machine was lost with its history, so the checker did not judge this run.
- **B:** [`bench/size`](a-billion-accounts.md) with a billion rows, at 3% of peak. Seven boxes shared five cores, one disk and one copy of the files.
- **C:** [the best of 20 runs](segments.md#figures) on one partition of 195,000 rows in memory, on one core.
- **D:** [a debug build](converting-a-disk.md), with its files in memory.

## Ten times peak

The first two rows scale [runs from before release 0.1.0](runs-of-sealed-calls.md#the-limit), which served 150,000 tries a second. The CPU row allows boxes about 380 µs a try. [This release](#this-release) takes less on five full boxes of one core, but has not been timed on a fleet of that size.

| at 300,000 tries a second | on paper |
|---|---|
| CPU | 115 cores of boxes, and 4.5 a box in a site with 35% of the people; 16 of gateways, or 150 to 300 by HTTPS |
| traffic between sites | 140 MB/s |
| reads in that site | over 130,000 a second, which needs flash |
| growth of a box's disk | 17 GB an hour |

Calls spread over cores and boxes. But every box applies every command on one thread, and compacts every change, so more boxes do not help with those. Applying took [1.25 µs a try](applying-a-try.md) in 0.1.0. It [seems to take more](carried-heads.md#what-a-follower-pays) now, and has not been timed fairly.

Past one fleet's limit, found another for new accounts; a token names its fleet.

## The soak

**It [passes](soak.md#on-45-boxes-and-the-new-store) with 45 boxes,** in one run on 18 cores with the files in memory. None of the 774,189 calls that had to be answered failed, and the slowest took 2.1 s.
That was 0.2.0. This release **failed** [one run on a disk](test-runs.md#the-long-checks-after-the-last-fixes-to-a-box), on a busy machine: no answer was wrong, but 5% of those calls failed, and the vault closed once without need. A small run served every call, and failed [its bound on memory](bugs/memory-keeps-rising.md).
A later run of 0.3.0, with its files in memory, passed: none of 775,582 owed calls failed.
