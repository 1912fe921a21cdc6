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

**Without IFMA, a box's cryptography in a batch of 16 takes 1.65 times as long: 181 µs a try, against 110.** [The fleet's limit](#the-limit-after-020) was measured later. We keep the fixes.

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

### The first search for the limit failed

Each run began with this search:

```sh
hushvault limit workloads/limit.toml --out out --fill --seconds 4 --gateway-cores 2 --account-scale 2 --rate-scale 3.2
```

On both commits it ended at once, with `box 0 stopped while starting:` and no reason. We had built the box alone, with only the feature `jemalloc`. By the code, a box without `lab` refuses a local fleet's config.

## The limit after 0.2.0

**Without IFMA the limit is 17,300 tries a second, against 18,800. That is 8% less by the medians, but the ranges overlap. The most that is served at any p99 is 30% less, and there they do not.** We keep the fixes.

0.2.0 (d6d6d373) and d57ff5b3 ran by turns, three times each, with no warm-up, on the same kind of machine. Each had its own tool and gateways. Fixes after d57ff5b3 were not timed.

```sh
cargo build --release
cargo build --release -p hushvault-box --features jemalloc,lab --target-dir target-box \
    --config profile.release.lto=true --config profile.release.codegen-units=1
rm target/release/hushvault-box && cp target-box/release/hushvault-box target/release/
target/release/hushvault limit workloads/limit.toml --out out --fill --seconds 4 --gateway-cores 2 --account-scale 2 --rate-scale 3.2
```

That is five boxes of one core with stand-in chips, 80 ms apart, and 600,000 accounts. The limit is the most that is served within a p99 of 240 ms. The generator had 17 cores and kept up. No run had a violation, in 1.2 to 1.4 million calls each.

| in order | 0.2.0 | d57ff5b3 | ratio of the medians |
|---|---|---|---|
| the limit, tries a second | 18,845; 17,312; 24,391 | 17,985; 17,292; 13,951 | 0.92 |
| boxes' µs a try there | 248; 263; 197 | 268; 274; 340 | 1.10 |
| gateways' µs a try there | 71; 71; 58 | 70; 71; 83 | 1.00 |
| the most served in any step | 22,431; 25,630; 25,755 | 19,258; 17,981; 17,712 | 0.70 |
| served of 26,000 offered | 22,114; 25,630; 25,755 | 16,471; 16,668; 16,048 | 0.64 |
| boxes' µs a try at 12,870 offered | 350; 334; 305 | 335; 345; 340 | 1.02 |
| p99 there, ms | 113; 111; 108 | 132; 135; 163 | 1.22 |
| the cores' wait for their host, s | 4.9; 0.8; 0.3 | 1.1; 0.4; 0.4 | |

The limit is noisy: the three pairs give 0.95, 1.00 and 0.57. One slow step of 4 s sends a search down for good. So the second run of 0.2.0 ended at 17,312, though it had served 25,630 with a p99 of 271 ms.
**The 8% probably understates the cost.** Twice 0.2.0 served nearly all of the highest offer, so it may serve more still.

At 12,870 a second the CPU is level, and the p99 is 24 ms longer. As the rate rises, a try falls to 191 µs in 0.2.0, but only to 257 now. That fits the slower batches above. Nothing was profiled, so we cannot say which fix costs what.
Nothing ran with IFMA, on TPMs, at light load or through a restart.

### Every step

Each limit is bold. In the first step of d57ff5b3's first run, 0.3% of recoveries failed. Every other step shows 0.0%.

| run | offered | served | p50, ms | p99, ms | boxes' µs | gateways' µs | generator's µs | its lag, ms |
|---|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 25,908 | 22,114 | 249 | 4,880 | 225 | 125 | 259 | 8 |
| | 12,870 | 12,768 | 101 | 113 | 350 | 89 | 135 | 3 |
| | 18,294 | 18,193 | 114 | 217 | 265 | 73 | 147 | 4 |
| | 21,745 | 22,431 | 177 | 1,100 | 220 | 83 | 204 | 4 |
| | 20,154 | 18,487 | 249 | 3,060 | 269 | 113 | 244 | 4 |
| | 18,984 | **18,845** | 108 | 229 | 248 | 71 | 144 | 3 |
| d57ff5b3, 1 | 26,083 | 16,471 | 409 | 8,590 | 302 | 150 | 239 | 7 |
| | 12,877 | 12,820 | 101 | 132 | 335 | 85 | 134 | 3 |
| | 18,290 | **17,985** | 106 | 205 | 268 | 70 | 126 | 3 |
| | 21,754 | 19,258 | 242 | 4,440 | 259 | 112 | 251 | 4 |
| | 20,137 | 18,894 | 191 | 1,750 | 264 | 91 | 193 | 4 |
| | 19,048 | 19,219 | 141 | 361 | 257 | 77 | 174 | 4 |
| 0.2.0, 2 | 25,775 | 25,630 | 122 | 271 | 193 | 67 | 152 | 4 |
| | 12,867 | 12,754 | 101 | 111 | 334 | 88 | 140 | 3 |
| | 18,293 | 18,150 | 114 | 331 | 264 | 78 | 162 | 4 |
| | 15,227 | 15,150 | 102 | 115 | 295 | 78 | 142 | 3 |
| | 16,818 | 16,662 | 102 | 127 | 265 | 73 | 135 | 3 |
| | 17,430 | **17,312** | 103 | 133 | 263 | 71 | 124 | 3 |
| d57ff5b3, 2 | 26,052 | 16,668 | 422 | 8,040 | 298 | 151 | 235 | 4 |
| | 12,870 | 12,740 | 102 | 135 | 345 | 87 | 128 | 3 |
| | 18,291 | 17,981 | 116 | 269 | 273 | 74 | 151 | 4 |
| | 15,224 | 15,112 | 104 | 221 | 306 | 78 | 139 | 3 |
| | 16,822 | 16,670 | 104 | 192 | 284 | 73 | 129 | 3 |
| | 17,434 | **17,292** | 103 | 179 | 274 | 71 | 125 | 3 |
| 0.2.0, 3 | 25,776 | 25,755 | 112 | 275 | 191 | 59 | 132 | 3 |
| | 12,868 | 12,782 | 98 | 108 | 305 | 84 | 117 | 3 |
| | 18,282 | 18,132 | 100 | 117 | 239 | 68 | 118 | 3 |
| | 21,634 | 21,442 | 102 | 135 | 210 | 63 | 120 | 3 |
| | 23,856 | 23,670 | 105 | 197 | 200 | 59 | 124 | 3 |
| | 24,641 | **24,391** | 106 | 176 | 197 | 58 | 124 | 3 |
| d57ff5b3, 3 | 26,064 | 16,048 | 486 | 7,250 | 310 | 145 | 218 | 4 |
| | 12,869 | 12,746 | 100 | 163 | 340 | 84 | 120 | 3 |
| | 18,291 | 17,712 | 109 | 497 | 275 | 70 | 131 | 3 |
| | 15,253 | 15,398 | 112 | 290 | 310 | 80 | 159 | 4 |
| | 14,100 | **13,951** | 110 | 221 | 340 | 83 | 142 | 3 |
| | 14,658 | 14,125 | 123 | 413 | 339 | 88 | 164 | 4 |

## With nearly all the fixes

**At b0723b2f the limit was 12,200 tries a second, against 20,500: 41% less, and the ranges do not overlap. The waits at light load were the same.** We keep the fixes.

It ran by turns with 0.2.0, three times each, with the commands and the kind of machine [above](#the-limit-after-020). Before each search, 15 boxes ran this with `hushvault bench light.toml --out out --boxes-per-site 3 --cheap-stretching`:

```toml
seed = 1
accounts = 3000
phase = [{ name = "light", seconds = 20, recoveries = 100, typo = 0.2, prepared = true }]
```

| in order | 0.2.0 | b0723b2f |
|---|---|---|
| light load, a right password: median, ms | 95.0; 94.8; 94.5 | 95.4; 95.2; 94.7 |
| its p99 | 104; 104; 104 | 104; 104; 104 |
| a wrong one: median | 268; 267; 267 | 268; 267; 267 |
| its p99 | 280; 278; 297 | 281; 280; 282 |
| the limit, tries a second | 17,297; 23,665; 20,506 | 12,144; 12,169; 14,081 |
| boxes' µs a try there | 273; 195; 228 | 374; 345; 328 |
| the most served in any step | 20,653; 24,298; 23,957 | 14,368; 14,671; 18,047 |
| served of 26,000 offered | 20,653; 24,298; 23,957 | 14,368; 14,671; 15,842 |
| recoveries that failed there | 0.0% in each | 0.0%; 0.2%; 0.1% |
| boxes' µs a try at 12,870 offered | 342; 314; 316 | 381; 367; 357 |
| p99 there, ms | 111; 109; 110 | 689; 259; 214 |
| the cores' wait for their host, s | 5.8; 0.6; 0.8 | 6.9; 0.5; 0.8 |

No run had a violation, in 1.1 to 1.4 million calls each. The step of 12,870 follows the overload, and twice it missed the bound and sent the search down for good. The third run later served 18,047 with a p99 of 302 ms.
So the limit may overstate the cost. The CPU for a try at that one rate is 16% more, where at d57ff5b3 it was level. Nothing was profiled.

## With all the fixes to a box

**At 7af63731 the limit is 13,800 tries a second, against 21,600: 36% less. The waits at light load are the same.** Later commits change no code that a box or a gateway runs. The method is that of the last section.

| in order | 0.2.0 | 7af63731 |
|---|---|---|
| light load, a right password: median, ms | 95.1; 94.5; 94.6 | 95.1; 95.4; 95.3 |
| its p99 | 105; 103; 104 | 104; 104; 104 |
| a wrong one: median | 267; 267; 267 | 267; 268; 267 |
| its p99 | 277; 281; 280 | 279; 282; 280 |
| the limit, tries a second | 18,064; 21,564; 22,372 | 13,475; 13,787; 15,347 |
| boxes' µs a try there | 273; 211; 210 | 345; 347; 309 |
| the most served in any step | 21,178; 23,404; 24,329 | 18,028; 17,593; 16,548 |
| served of 26,000 offered | 19,042; 22,958; 23,199 | 16,038; 15,248; 14,983 |
| recoveries that failed there | 0.0% in each | 0.0%; 0.4%; 0.0% |
| boxes' µs a try at 12,870 offered | 349; 325; 314 | 361; 358; 380 |
| p99 there, ms | 112; 109; 109 | 153; 147; 189 |
| the cores' wait for their host, s | 31.8; 0.8; 1.4 | 1.0; 1.3; 6.3 |

No run had a violation, in 1.2 to 1.4 million calls each. Nothing ran with IFMA or on TPMs.
