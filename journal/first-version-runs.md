# The first version's runs

These are the runs of the version in which each phone held a TLS connection to one box, up to `8f88994`. `tour.toml` was then a
different file. [docs/performance.md](../docs/performance.md) has the present figures.

The number is the wait of the slowest 1% of honest recoveries, in the worst 10 seconds of a run. At peak on 45 machines 80 ms
apart it is **114 to 129 ms**; the [baseline](baseline.md)'s was 189 to 202. No run here had a wrong answer, in up to
21 million checked calls each. For size, see [the later figures](figures-of-0.3.0.md#scale).

**The machines matter.** The three runs below had one set. On a slower set, with slightly earlier code, peak took 173 ms, and
enrollments and the flood missed their targets.

![Each second's p99 in ms, on a logarithmic scale](first-version-runs.svg)

## Against the targets

The worst of three runs at `6758e66`. One line has changed since, which makes a false ledger harmless.

| workload | target | worst 10 s | failed | |
|---|---|---|---|---|
| peak | 200 ms | 129 | 0 | met; our own aim of 110 is **missed** |
| its enrollments | 200 ms | 195 | 0 | met, narrowly |
| the busiest site dead | 1.5 s | 451; its own clients 509 | 0 | met |
| paused | 1.5 s | 685; its own clients 914 | 0 | met |
| silently cut off | 1.5 s | 766; its own clients 915 | 0 | met |
| the other sites, from 5 s after any of these | 200 ms | 171 in any one second | 0 | met |
| the other sites, while it returns | 500 ms | 280 in any one second | 0 | met |
| flood, 300,000 a second | 240 ms, owners too; under 0.01% fail | 207; owners 212 | 0.0007% | met. Enrollments took 249 |
| 22 boxes gone, settled | 600 ms | 434 | 0 | met |
| a power cut of all 45 at peak | nothing lost | serving after 4.5 to 8.2 s, in [three audits](../docs/testing.md#the-internal-audit) | | met |
| box CPU a try | 2.25 times the cryptography | 5.6 to 5.9 times | | **missed**: [why](cpu-per-try.md) |

## Conditions

45 virtual machines of 4 cores, 9 in each of 5 sites, with 80 ms between each pair and an MTU of 60,000. Load came from 65 more. Each
run had a new fleet of 5 million accounts, and every recovery a new connection. The network ran through tunnels that use about as much of
the machines' CPU as the box does. A box's machine lost up to 0.3 cores to its host, and a load machine up to 0.8.

To save machine time, each run was [tour.toml](../workloads/tour.toml): all the workloads in turn on one fleet. Peak, the dead site and the
flood have their full lengths, and the others shorter calm stretches. The cut took about a second to apply, and began a second early.

Waits are in ms, for each of the three runs. The reports are in [runs/](runs). The last column is one run of `ca12db6` on the slower set, where cryptography
alone took 233 µs in place of 136 to 139, and machines lost up to 1.9 cores. A try then took 15 packets, not 10.

| phase | p50 | worst window | enrollments' worst | failed | box µs a try | slower set |
|---|---|---|---|---|---|---|
| peak | 100 / 98 / 98 | **114 / 116 / 129** | 186 / 187 / 195 | 0 / 0 / 0 | 824 / 767 / 763 | 173, and 0 failed |
| site-loss | 100 / 98 / 99 | **451 / 436 / 434** | 448 / 455 / 441 | 0 / 0 / 0 | 808 / 749 / 758 | 518, and 0 failed |
| site-pause | 102 / 99 / 99 | **685 / 670 / 674** | 861 / 839 / 807 | 0 / 0 / 0 | 792 / 735 / 737 | 734, and 0 failed |
| site-cut | 101 / 99 / 99 | **752 / 766 / 766** | 893 / 909 / 836 | 0 / 0 / 0 | 819 / 741 / 756 | 735, and 0 failed |
| 22-losing | 109 / 108 / 106 | **507 / 493 / 505** | 658 / 571 / 650 | 0 / 0 / 0 | 614 / 595 / 572 | 639, and 0 failed |
| 22-settled | 112 / 108 / 107 | **434 / 428 / 426** | 429 / 424 / 423 | 0 / 0 / 0 | 600 / 552 / 546 | 511, and 0 failed |
| 22-returning | 102 / 99 / 99 | **987 / 972 / 972** | 990 / 977 / 972 | 0 / 0 / 0 | 956 / 869 / 881 | 1,100, and 2 failed |
| flood-onset | 115 / 109 / 111 | **306 / 181 / 188** | 296 / 227 / 232 | 1 / 0 / 0 | 1,529 / 1,624 / 1,624 | 1,960, and 0 failed |
| flood | 108 / 106 / 106 | **207 / 179 / 179** | 249 / 212 / 229 | 11 / 6 / 6 | 1,390 / 1,377 / 1,374 | 593, and 16 failed |

No leader changed in any flood, and no box grew past 670 MiB. We did not trace why those few calls were refused.

## Against the baseline

On one machine of 32 cores that ran nothing else, in turn, three times, and later again: 45 boxes at 0.15 of peak, for 20 s.

| | worst window | p50 | box µs a try |
|---|---|---|---|
| `764d33a`, the baseline | 217, 190, 190 | 181, 176, 176 | 3,342, 3,370, 3,353 |
| `6758e66` | 129, 110, 111 | 96, 95, 96 | 2,921, 2,794, 2,946 |
| the baseline again | 221, 201, 196 | 184, 179, 179 | 3,599, 3,531, 3,564 |
| `f7c0eeb`, the final code | 152, 114, 119 | 97, 96, 97 | 3,124, 3,080, 3,152 |

## A bad network and slow disks

One run of peak on 45 machines, with a million accounts, an MTU of 1500, and 0.1% of all packets lost, the clients' too. From second 28, two
disks were held to 20 operations a second and two to 100. One of each led a log. **No recovery failed.** p50 was 102 ms, and the worst window 484.

- With loss alone, each second's p99 was at most 238 ms. A try has about ten packets, so one in a hundred waits for TCP to resend.
- The slowest leader handed its log over within about a second. With slow disks p99 settled between 310 and 420 ms. By the counters, the two slowest boxes
  refused their clients, and those who met both went to another site.

This needs [BBR](lossy-links.md).

## Attacks, and more than the boxes can bear

Five boxes stood in, one in each site, with 550,000 accounts, an MTU of 1500 and 15 load machines. One run each, at `6758e66`. With one box
in a site, every refusal costs a client the way to another.

**Each attack,** at a ninth of peak and of the flood, on 4 cores. No honest call failed. Worst windows:

| alone | ms | aimed | ms |
|---|---|---|---|
| abandoned exchanges | 104 | at 111 accounts | 107 |
| the attackers' own accounts | 117 | at one account, so one log | 111 |
| forged tokens | 107 | at one box | 116; 425 in its site |
| garbage | 113 | with an insider's fresh tokens | 147; owners 181 |
| guesses | 109 | and a new connection each | 108 |

**A flood past the CPU.** With each box held to one core, 0.06 of the flood made the busiest turn away 330 connections a second. No honest call failed, the worst window
was 451 ms, no box grew past 169 MiB, and no leader changed.

**Honest overload,** with each box held to one core:

| offered a second | served | worst window | |
|---|---|---|---|
| 5,984 | all | 112 | |
| **7,030** | all | 162 | the highest step that holds 240 ms. In a second run 168, and 4 calls in 63,696 failed |
| 8,015 | all | 474 | the first boxes turn clients away |
| 9,891 | 9,134 | failures | the best throughput |
| 13,483, about twice the limit | 7,708 | failures | **84% of the best**; 77% in the worst 5 s |
| 18,654 | 5,542 | failures | 61%: the retries make 85,000 refusals a second |

The limit is the box's CPU, at about 500 µs a try. In the last row a refusal took 14 ms, and 53 at p99; but the client library keeps trying until
its deadline. The crowd cleared 10 s after the overload ended. On 45 machines, after six seconds without a majority at peak, it cleared in
[3 to 8 s](after-an-outage.md). Boxes of 4 cores held 240 ms up to between 3,400 and 4,500 tries a second each, on earlier code; peak
gives the busiest 1,250. The limit of all 45 was not measured.

## The price of 45 boxes

At `4e6bf93`, on one set of machines:

| | five boxes, a ninth of peak | 45 boxes, peak |
|---|---|---|
| p50, and worst window | 99 and 109 ms | 103 and 123 to 130 ms |
| box CPU a try (cryptography alone) | 820 µs (221) | 914 to 939 µs (143 to 149) |
| between sites | 2 MB/s, 570 bytes a try | 14 to 16 MB/s, 470 bytes a try |
| disk for an account, over the fleet | 785 bytes | 7,065 bytes |

Without [relays](relays.md) the 45 sent 89 MB/s between sites. The two ways were never timed on the same machines.

## Earlier runs

Each was one workload on its own fleet, on three other sets of machines. `764d33a` and `34027db` had the quickest.

| workload | commit | p50 | p99 | worst window | by site | enrollments' worst | failed | box µs a try (cryptography) |
|---|---|---|---|---|---|---|---|---|
| peak | `764d33a` | 173 | 188 | **191** | 191, 190, 196, 186, 185 | 186 | 0 | 921 (186) |
| peak | `764d33a` | 173 | 187 | **189** | 193, 190, 187, 184, 193 | 185 | 0 | 926 (187) |
| peak | `764d33a` | 172 | 190 | **202** | 200, 199, 219, 198, 196 | 200 | 0 | 923 (185) |
| peak | `34027db` | 97 | 107 | **109** | 110, 172, 106, 106, 104 | 182 | 0 | 731 (133) |
| peak | `e01fbcf` | 103 | 148 | **171** | 122, 177, 677, 141, 140 | 235 | 0 | 930 (165) |
| peak | `e01fbcf` | 101 | 112 | **120** | 138, 112, 113, 115, 108 | 194 | 0 | 883 (146) |
| peak | `4e6bf93` | 103 | 120 | **130** | 123, 112, 151, 117, 109 | 203 | 0 | 929 (149) |
| peak | `4e6bf93` | 102 | 119 | **123** | 122, 112, 129, 176, 110 | 194 | 0 | 914 (143) |
| peak | `4e6bf93` | 103 | 121 | **124** | 126, 114, 128, 122, 110 | 195 | 0 | 939 (146) |
| site-loss | `764d33a` | 173 | 515 | **972** | 1190, 200, 271, 247, 287 | 889 | 0 | 901 (186) |
| site-loss | `e01fbcf` | 105 | 440 | **464** | 535, 196, 130, 115, 122 | 494 | 0 | 887 (151) |
| site-loss | `4e6bf93` | 104 | 2,920 | **3,640** | 4070, 190, 149, 146, 171 | 3,500 | 0 | 915 (147) |
| site-loss | `b28577d` | 104 | 448 | **530** | 604, 286, 342, 125, 120 | 567 | 0 | 935 (145) |
| site-pause | `e01fbcf` | 102 | 686 | **953** | 992, 290, 137, 135, 226 | 940 | 0 | 857 (148) |
| site-pause | `4e6bf93` | 104 | 934 | **984** | 1020, 248, 123, 137, 116 | 958 | 0 | 926 (146) |
| flood | `34027db` | 117 | 255 | **431** | 638, 197, 195, 190, 592 | 416 | 0 | 1,790 (132) |
| flood | `e01fbcf` | 124 | 238 | **257** | 283, 218, 148, 152, 135 | 286 | 2 | 1,639 (153) |
| flood | `e01fbcf` with the ceiling | 124 | 195 | **212** | 259, 195, 202, 131, 129 | 263 | 7 | 1,476 (145) |
| 22-gone, losing | `e01fbcf` | 108 | 679 | **758** | 829, 672, 669, 792, 819 | 918 | 0 | 763 (153) |
| 22-gone, settled | `e01fbcf` | 117 | 675 | **682** | 744, 612, 603, 684, 684 | 677 | 0 | 642 (153) |
| 22-gone, returning | `e01fbcf` | 104 | 943 | **1,300** | 1350, 1030, 991, 1290, 1290 | 1,270 | 0 | 1,026 (153) |
| 22-gone, losing | `4e6bf93` | 110 | 708 | **818** | 886, 829, 677, 778, 713 | 1,230 | 0 | 759 (148) |
| 22-gone, settled | `4e6bf93` | 131 | 334 | **465** | 581, 214, 282, 275, 198 | 417 | 14 | 635 (148) |
| 22-gone, returning | `4e6bf93` | 107 | 1,900 | **5,740** | 6390, 3210, 3060, 5840, 5820 | 5,960 | 381 | 1,027 (148) |

One more run of site-loss at `e01fbcf` never began, because the fleet [stalled while enrolling](after-an-outage.md).

## Repeating it

On separate machines, follow [bench/rehearsal](../bench/rehearsal/README.md) with `workloads/tour.toml`; its `plot.py`, last at `736f10a`, drew the picture. One
machine of 32 cores carries about 0.15 of peak, and two cores about 0.005:

```sh
hushvault bench workloads/peak.toml --rate-scale 0.15 --account-scale 0.1 --out out
hushvault bench verification/audit/workload.toml --rate-scale 0.12 --account-scale 0.2 --out out    # fault upon fault
```
