# What the fixes cost

[The fixes](bugs/README.md) add syncs, pad the journal, and have boxes report on their links. To see what they cost together, `565bd16` and `76b85cf` ran by turns, three times each, on one idle machine of 32 cores.
The workload was `workloads/peak.toml`, cut to 30 s, with `--boxes-per-site 3 --rate-scale 0.1 --account-scale 0.004`: 15 boxes, 80 ms between sites, and 3,200 calls a second.

| | before | after |
|---|---|---|
| p50, ms | 96.0, 95.8, 95.9 | 96.9, 96.3, 96.6 |
| p99, ms | 180, 180, 180 | 181, 180, 181 |
| p99 of enrollments, ms | 192, 192, 192 | 193, 193, 193 |
| boxes' CPU for each try, µs | 1,163, 1,110, 1,087 | 1,262, 1,161, 1,221 |

No call failed, and no run had a violation. By medians the wait is 1 ms longer, and the CPU 10% more. We keep the fixes.

This says nothing of 45 boxes, of peak, of TPMs or of disks with slow syncs, where the added syncs would count for more.

## With the later fixes

`565bd16` and `e3c3a5a` then ran in the same way.

| | before | after |
|---|---|---|
| p50, ms | 95.3, 95.6, 95.6 | 96.2, 96.7, 96.4 |
| p99, ms | 179, 180, 180 | 180, 181, 180 |
| p99 of enrollments, ms | 191, 191, 191 | 192, 193, 192 |
| boxes' CPU for each try, µs | 1,096, 1,135, 1,120 | 1,267, 1,313, 1,292 |

No call failed, and no run had a violation. All the fixes together make the wait up to 1 ms longer, and take 15% more CPU. We keep them.

`565bd16` and `3b6fd01` ran in the same way too, with no failed call and no violation. The wait is as above, and the CPU 13% more.

| | before | after |
|---|---|---|
| p50, ms | 95.8, 96.0, 95.9 | 96.6, 97.0, 96.5 |
| p99, ms | 180, 180, 180 | 181, 181, 181 |
| p99 of enrollments, ms | 192, 192, 192 | 193, 193, 193 |
| boxes' CPU for each try, µs | 1,169, 1,183, 1,173 | 1,331, 1,378, 1,307 |

`565bd16` and `c774dc9` ran in the same way, with no failed call and no violation.
That machine was slower, and its cores at times waited for their host. The first pair was the least disturbed, and shows 5% more CPU. The medians show 20% more, and a p99 that is 3 ms longer.

| | before | after |
|---|---|---|
| p50, ms | 98.8, 98.9, 99.2 | 98.8, 102, 114 |
| p99, ms | 182, 184, 182 | 182, 185, 197 |
| boxes' CPU for each try, µs | 1,535, 1,450, 1,548 | 1,606, 1,849, 2,177 |
| the largest box, MiB | 47, 49, 47 | 73, 72, 71 |
| the cores' wait for their host, s | 8, 123, 12 | 1, 41, 247 |

So `565bd16` and `ce35fd4`, which lacks only one small change to a box, ran once more, on a machine that did not wait. No call failed. **All the fixes together make the wait up to 1 ms longer, and take 15% more CPU.** We keep them.

| | before | after |
|---|---|---|
| p50, ms | 96.3, 95.2, 95.6 | 96.5, 96.4, 96.4 |
| p99, ms | 180, 179, 180 | 180, 181, 180 |
| boxes' CPU for each try, µs | 1,227, 1,089, 1,148 | 1,331, 1,318, 1,292 |
| the largest box, MiB | 48, 49, 50 | 71, 71, 72 |

## In a flood

`4d1ed8c` and `5277056`, before and after [the later fixes to admission](bugs/copies-outrank-people.md), ran by turns on such a machine. The workload was `workloads/flood.toml`, cut to 30 s,
with `--rate-scale 0.1 --account-scale 0.004`: 45 boxes, and 30,000 hostile calls a second, of which the generator could send about 17,700.

| | before | after |
|---|---|---|
| p50, ms | 113, 107, 109 | 147, 106, 106 |
| p99, ms | 239, 200, 213 | 332, 193, 196 |
| p99 of the attacked accounts' owners, ms | 273, 236, 258 | 368, 204, 206 |
| boxes' CPU for each honest try, µs | 2,602, 2,310, 2,478 | 2,981, 2,279, 2,390 |

No recovery failed. The machine was virtual, and in the first pair its cores waited for their host 12% and 18% of the time. So this shows no cost. It does not show full boxes: they used 7 to 10 of the 32 cores.

`025ebe6` and `3b6fd01`, before and after [the orders within a rank](bugs/fixed-tokens-starve-owners.md), ran in the same way. No recovery failed, and this too shows no cost on boxes that are not full.

| | before | after |
|---|---|---|
| p50, ms | 106, 105, 105 | 106, 104, 107 |
| p99, ms | 192, 191, 193 | 193, 190, 193 |
| p99 of the attacked accounts' owners, ms | 225, 218, 216 | 225, 215, 220 |
| boxes' CPU for each honest try, µs | 2,318, 2,254, 2,225 | 2,317, 2,140, 2,469 |

## The fixes after 0.2.0

**Without IFMA, a box's cryptography in a batch of 16 takes 1.65 times as long: 181 µs a try, against 110. The fleet's limit was not measured.** We keep the fixes.

0.2.0 (d6d6d373) and 118ce7ef ran by turns, three times each, with no warm-up. The machine was virtual and ran nothing else: 32 cores of an AMD EPYC of family 25, model 1, without AVX-512 IFMA.

```sh
cargo run --release -p hushvault-curves --example speed -- 128
```

Each run gives the median and the mean of 128 rounds, in µs a try. Only the mean includes the sampled checks. The runs are in order, and the middle one by size is bold.

| path | batch | | 0.2.0 | 118ce7ef | ratio of the bold |
|---|---|---|---|---|---|
| AVX2 | 16 | median | 109.5; 114.5; **109.8** | 177.4; 181.5; **181.1** | 1.65 |
| | | mean | **114.8**; 122.3; 112.9 | 178.9; **189.7**; 191.7 | 1.65 |
| AVX2 | 1 | median | 303.3; 188.8; **195.0** | 215.0; **219.6**; 284.0 | 1.13 |
| | | mean | 327.5; 215.4; **226.7** | **279.7**; 242.2; 316.7 | 1.23 |
| library | 16 | median | 226.2; **228.4**; 229.3 | 215.8; **221.1**; 222.3 | 0.97 |
| | | mean | **231.5**; 238.8; 230.4 | 216.4; 233.2; **231.6** | 1.00 |
| library | 1 | median | 374.7; 243.1; **269.4** | 236.4; **241.2**; 325.7 | 0.90 |
| | | mean | 378.1; 252.6; **275.8** | **300.7**; 257.6; 342.9 | 1.09 |

For a single try the ranges overlap, so those ratios show nothing. The batch is slower because [the password exchange no longer uses the vectors](bugs/a-fault-in-the-vectors-costs-guesses.md).
That fix's own runs, in the dev profile on a busy machine, gave 1.2 times for AVX2 and 1.9 for IFMA. The first is far from ours, so the second is only a rough guide.

[The third sync](bugs/two-spoiled-blocks-set-marks-back.md) and [the reading of the whole disk at a start](wholeness.md) were not timed.

### The search for the limit failed

Each run began with this search:

```sh
hushvault limit workloads/limit.toml --out out --fill --seconds 4 --gateway-cores 2 --account-scale 2 --rate-scale 3.2
```

On both commits it ended at once, with `box 0 stopped while starting:` and no reason. We had built the box alone, with only the feature `jemalloc`. By the code, a box without `lab` refuses a local fleet's config.
The next attempt should build it as follows, after the other programs. That has not been run.

```sh
cargo build --release -p hushvault-box --features jemalloc,lab \
    --config profile.release.lto=true --config profile.release.codegen-units=1
```
