# Timing the fixes after 0.3.0

**Three runs show little cost: 4% more CPU when syncs take 5 ms more, and a median wait 1 ms longer on five boxes at 10,000 tries a second. The limit is 14,800 tries a second against 15,600, and the ranges overlap. The anchor's cost is not in these figures.** We keep the fixes.

0.3.0 (4a3cfe02) and "Rank the known issues, and cut the README and the changelog to what users need", called *now* below, ran by turns, three times each, with no warm-up. Each had its own tool and gateways.
The machine was virtual and ran nothing else: 32 cores of an AMD EPYC of family 25, model 1, without AVX-512 IFMA. Its cores waited for their host 2.9, 59.4 and 2.9 s in the runs of 0.3.0, and 8.4, 3.0 and 3.5 s in the others.

```sh
cargo build --release
cargo build --release -p hushvault-box --features jemalloc,lab --target-dir target-box \
    --config profile.release.lto=true --config profile.release.codegen-units=1
rm target/release/hushvault-box && cp target-box/release/hushvault-box target/release/
target/release/hushvault bench workloads/forty-five.toml --out a --fill --lean
target/release/hushvault limit workloads/limit.toml --out b --fill --seconds 4 --gateway-cores 2 --account-scale 2 --rate-scale 1.25
```

0.3.0 was given the same `forty-five.toml`. No run had a violation, in 2.3 million calls on 45 boxes and 1.1 to 1.2 million on five. No recovery failed, and on 45 boxes no enrollment did.

## What is not in the figures

- **[The anchor](one-anchor.md#cost).** A phone sends one only after `keep_receipts_in`, or inside `Backup`, and the generator uses neither. So no try paid for the extra multiplication or stored a tag. Apps that follow the guide do both.
- Later commits, among them "Mend a block's parity only in the scrub's slow pass".
- IFMA, TPMs, separate machines, attackers and the whole of peak.

## 45 boxes

The phases served 7,900 to 8,200 calls a second, and `half` 15,800. Waits are in ms, and the runs are in order. The worst p99 is that of a phase's worst 10 s. The largest box took 168, 166 and 166 MiB in 0.3.0, and now 167, 166 and 174.

| phase | | median | worst p99 | p99 of enrollments | boxes' cores | their µs a try | generator's lag, p99 | in its worst second |
|---|---|---|---|---|---|---|---|---|
| `calm` | 0.3.0 | 107; 108; 107 | 130; 180; 138 | 206; 247; 212 | 10.6; 11.0; 10.3 | 1,318; 1,383; 1,290 | 3.1; 3.3; 3.1 | 3.3; 6.0; 3.4 |
|  | now | 108; 107; 107 | 190; 127; 160 | 255; 204; 228 | 10.9; 10.3; 10.7 | 1,355; 1,284; 1,334 | 3.3; 3.2; 3.2 | 4.7; 3.4; 3.4 |
| `sync5` | 0.3.0 | 128; 130; 128 | 169; 183; 180 | 236; 239; 274 | 11.0; 11.3; 11.1 | 1,392; 1,415; 1,407 | 3.1; 3.2; 3.1 | 3.9; 3.5; 3.3 |
|  | now | 131; 130; 129 | 181; 182; 173 | 256; 236; 246 | 11.8; 11.4; 11.5 | 1,495; 1,447; 1,458 | 3.3; 3.2; 3.2 | 3.8; 3.6; 3.5 |
| `sync20` | 0.3.0 | 195; 198; 195 | 221; 228; 220 | 302; 306; 299 | 9.6; 10.1; 9.3 | 1,216; 1,276; 1,179 | 3.0; 3.4; 3.1 | 3.2; 4.0; 3.2 |
|  | now | 196; 196; 196 | 221; 220; 220 | 303; 300; 302 | 9.9; 10.0; 9.7 | 1,243; 1,256; 1,229 | 3.1; 3.2; 3.1 | 3.4; 3.4; 3.3 |
| `rest` | 0.3.0 | 106; 112; 107 | 119; 134; 122 | 203; 215; 205 | 10.9; 11.4; 10.5 | 1,328; 1,399; 1,288 | 3.1; 4.0; 3.2 | 3.2; 4.9; 3.2 |
|  | now | 107; 108; 107 | 119; 121; 118 | 202; 205; 202 | 10.4; 10.7; 10.4 | 1,273; 1,314; 1,272 | 3.2; 3.3; 3.2 | 3.3; 3.4; 3.3 |
| `loss` | 0.3.0 | 110; 117; 112 | 315; 406; 318 | 400; 421; 400 | 9.0; 10.1; 9.5 | 1,137; 1,267; 1,191 | 3.4; 4.7; 3.6 | 3.7; 23.6; 22.7 |
|  | now | 111; 112; 111 | 317; 319; 318 | 461; 401; 400 | 9.4; 9.6; 9.4 | 1,189; 1,210; 1,190 | 3.7; 3.7; 3.6 | 33.2; 39.3; 25.5 |
| `back` | 0.3.0 | 107; 108; 107 | 296; 300; 307 | 369; 371; 366 | 11.4; 11.6; 11.1 | 1,426; 1,454; 1,399 | 3.2; 3.2; 3.1 | 6.1; 4.5; 3.8 |
|  | now | 107; 107; 108 | 313; 325; 292 | 366; 369; 363 | 11.3; 11.4; 11.6 | 1,421; 1,436; 1,453 | 3.2; 3.2; 3.2 | 3.9; 3.8; 3.7 |
| `half` | 0.3.0 | 115; 115†; 115 | 206; 210†; 222 | 273; 273†; 292 | 16.6; 15.9†; 16.2 | 1,050; 1,002†; 1,020 | 5.5; 15.2†; 4.5 | 9.8; 40.4†; 9.6 |
|  | now | 114; 114; 114 | 207; 181; 168 | 279; 250; 235 | 16.3; 16.1; 16.2 | 1,028; 1,014; 1,025 | 4.4; 4.0; 4.5 | 7.2; 7.2; 11.9 |

† The generator lagged, in the run whose host withheld CPU, so this measures nothing. In `loss` it was over 20 ms late for a second in five runs, so that phase's tail is less sure. It dropped no call, and never waited for a socket.

`sync5` is the only phase in which the ranges of CPU do not overlap: 1,458 µs a try against 1,407. In `half` the worst p99 is lower now, but only two runs of 0.3.0 count. In both builds `calm`, which comes first, has a longer tail than `rest` at the same rate. We did not look for the cause.

## The limit on five boxes

The boxes had one core each, and 600,000 accounts. The generator had 17 cores, and kept up in every step. Each limit, the most that the search found served within a p99 of 240 ms, is bold.
[Earlier searches](what-the-fixes-cost.md#the-limit-after-020) began with an overload, and gave 0.3.0 a limit of 13,800. These began below the limit, though their second step is above it.

| run | offered | served | p50, ms | p99, ms | boxes' µs | gateways' µs | generator's lag, ms |
|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 10,048 | 9,957 | 97.3 | 107 | 379 | 98 | 2.9 |
|  | 20,223 | 20,293 | 109 | 282 | 242 | 66 | 3.3 |
|  | 14,330 | 14,227 | 102 | 175 | 317 | 78 | 3.0 |
|  | 16,871 | 16,715 | 105 | 278 | 285 | 71 | 3.3 |
|  | 15,609 | **15,586** | 105 | 231 | 302 | 75 | 3.2 |
|  | 16,195 | 15,651 | 110 | 479 | 307 | 84 | 3.6 |
| now, 1 | 10,047 | 9,950 | 98.5 | 110 | 401 | 100 | 2.9 |
|  | 20,240 | 20,346 | 125 | 321 | 243 | 66 | 3.2 |
|  | 14,330 | 14,198 | 103 | 243 | 324 | 76 | 3.1 |
|  | 11,926 | 11,863 | 98.5 | 112 | 341 | 91 | 2.9 |
|  | 13,095 | 12,984 | 105 | 202 | 353 | 84 | 3.2 |
|  | 13,617 | **13,453** | 107 | 229 | 350 | 81 | 3.4 |
| 0.3.0, 2 | 10,048 | 9,954 | 97.9 | 108 | 382 | 99 | 2.9 |
|  | 20,227 | 20,101 | 116 | 326 | 246 | 66 | 3.2 |
|  | 14,342 | 14,076 | 105 | 264 | 330 | 80 | 3.5 |
|  | 11,924 | 11,842 | 98.3 | 112 | 341 | 87 | 3.0 |
|  | 13,099 | 12,999 | 99.3 | 137 | 324 | 85 | 2.9 |
|  | 13,608 | **13,578** | 100 | 164 | 318 | 80 | 3.0 |
| now, 2 | 10,048 | 9,960 | 98.7 | 111 | 395 | 102 | 2.9 |
|  | 20,214 | 20,071 | 128 | 281 | 247 | 69 | 3.5 |
|  | 14,335 | 14,209 | 102 | 177 | 319 | 80 | 3.1 |
|  | 16,885 | 16,864 | 104 | 232 | 281 | 71 | 3.2 |
|  | 18,641 | 18,624 | 108 | 300 | 262 | 69 | 3.4 |
|  | 17,673 | **17,666** | 114 | 221 | 278 | 73 | 3.7 |
| 0.3.0, 3 | 10,047 | 9,954 | 97.5 | 108 | 381 | 99 | 2.7 |
|  | 20,254 | 20,170 | 154 | 293 | 246 | 76 | 3.8 |
|  | 14,332 | 14,174 | 103 | 200 | 323 | 79 | 3.1 |
|  | 16,870 | **16,707** | 101 | 126 | 275 | 72 | 2.9 |
|  | 18,645 | 18,075 | 211 | 417 | 275 | 88 | 3.6 |
|  | 17,742 | 18,345 | 108 | 286 | 264 | 72 | 3.6 |
| now, 3 | 10,048 | 9,972 | 98.1 | 108 | 380 | 102 | 2.9 |
|  | 20,209 | 19,650 | 127 | 318 | 252 | 69 | 3.4 |
|  | 14,329 | 14,179 | 101 | 116 | 315 | 78 | 3.0 |
|  | 16,869 | 16,265 | 110 | 522 | 298 | 78 | 3.4 |
|  | 15,603 | 15,433 | 102 | 253 | 298 | 73 | 3.0 |
|  | 14,839 | **14,750** | 104 | 180 | 314 | 76 | 3.1 |

The limit is noisy: the three pairs give 0.86, 1.30 and 0.88. From 14,000 a second up, the p99 of a step of 4 s hardly follows the rate, and one slow step sends the search down for good. Both builds served about 20,000 with a p99 of 281 to 326 ms.

The three rates that every run was offered are a better guide. By medians, boxes take 395 µs a try against 381 at 10,000 a second, 319 against 323 at 14,300, and 247 against 246 at 20,200. All those ranges overlap. Two at 10,000 do not: the median wait is 1 ms longer, and gateways take 102 µs against 99.
