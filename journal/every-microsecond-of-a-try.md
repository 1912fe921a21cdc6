# Every microsecond of a try

**Problem.** [The final timings](final-timings.md) gave 3.2 times the tries of 0.1.0 with IFMA, and 1.56 times without. The aims of 4 and 2 both need 27% more. Cryptography was thought to be only 40 of 147 µs.

**A saturated box now serves 25 to 28% more with IFMA, and 18 to 30% more without.** Those are rates in an overload. The limit within a p99 of 240 ms was not searched for here, so they do not yet show either aim met.

## How it was timed

The Zen 5 with IFMA was busy, and one build's cost ranged from 103 to 191 µs a try. So each box of one fleet ran another variant, and they swapped cores four times a second. All had LTO, and `workloads/limit.toml`'s mix.
The Zen 3 without IFMA ran nothing else, though its host had other tenants. There five boxes of one core were offered 29,000 tries a second, the builds in turn.
"Before" is e9f41dbc. "After" also raises the chip's marks with one sync. These runs were stopped before their audits.

| | before | after |
|---|---|---|
| IFMA: one box of three, tries a second in three spans of one run | 9,269; 9,608; 9,174 | 11,648; 12,022; 11,720 |
| its µs a try | 107; 103; 108 | 85; 80; 83 |
| no IFMA, and no huge pages yet: five boxes, tries a second | 23,205; 17,018; 19,491 | 27,446; 20,799; 25,407 |
| their µs a try | 215; 291; 256 | 182; 238; 196 |
| IFMA, no huge pages: µs a try at 2,900 a second a box | 207; 201 | 194; 192 |

## Where it goes

µs a try, from `perf` on all threads and the system. The last two columns are of the first pair of runs. The rows are by the function that was running, so some inlined cryptography, and most of jemalloc, count as our code.

| | IFMA, before | after | no IFMA, before | after |
|---|---|---|---|---|
| curves | 16 | 16 | 88 | 84 |
| ML-KEM | 7 | 7 | 12 | 11 |
| SHA-2, AES and BLAKE3, with a page of the store | 13 | 13 | 16 | 15 |
| allocating | 15 | 1 | 15 | 1 |
| copying | 4 | 5 | 8 | 8 |
| admission | 5 | 2 | 4 | 2 |
| the system: reading a cached page | 5 | 3 | 6 | 3 |
| the system: the calls' sockets and interruptions | 5 | 3 | 12 | 9 |
| our other code on the calls' thread | 9 | 12 | 14 | 15 |
| the vault's thread: our code | 16 | 12 | 21 | 19 |
| the vault's thread: the system | 5 | 3 | 9 | 7 |
| the journal's thread | 4 | 4 | 8 | 6 |
| the store's threads | 2 | 1 | 1 | 3 |

## What each change gains by itself

All on the Zen 5. A share of the profile is given where the gain is less than two boxes differ by.

| change | gain |
|---|---|
| jemalloc, preloaded | 0 and 9% in two spans, and 7% of the profile's samples, at 70% load. It took 2 MB more there, and the final box about 20 more in an overload. |
| its huge pages | 6, 7 and 8%, for 3 to 8 MB more, or 17 at 70% load. In a virtual machine a miss of the cache also walks two page tables. Their cost in memory at a billion accounts was not measured. |
| rounds of up to 128 calls, if so many wait | Caps of 32, 96 and 256 took 142, 136 and 130 µs, and then 164, 158 and 142. But 256 would take most of the 20 ms after which a box calls itself full. It gains nothing below the limit: a round had 4 calls at 70% load, and 17 at 92%. |
| admission: an eighth of the shards, and a token's two counts in one bucket | from 4.2% of the profile to about 3.5 |
| admission: take a round's locks, and then read its buckets together | from there to 1.4 to 2.4 |
| a segment is opened once for a round | from 4.7% to 3.3. **It gains nothing where segments far outnumber a round's reads,** as at a billion accounts. |
| lists and buffers that do not grow anew; no AES keys for decrypting | nothing that showed; they were 1.5% and under 0.3% of the profile |
| "Allocate with mimalloc in the box"; reverted | 9 and 10%, but 121 MB against 38. Without huge pages 0 and 14%, and an almost idle box took 44 MB against 23. Those boxes did not swap cores. |
| glibc's `hugetlb=1`; not kept | It got no huge pages. |
| "Name a call by its key and its tag…"; reverted | Under 1%, which the IFMA figures above include. A sender can give two calls one key and one tag. |

jemalloc's build needs `make`, so only a release and the tests on TPMs have it. **A box from a plain `cargo build` lacks about half of the gain.** Time one with LTO and `--features lab,jemalloc`.

## Each part against its roofline

| part | aim; roofline | IFMA; without | what was tried, and what is in the way |
|---|---|---|---|
| cryptography in batches | 40; 14 µs | **36**; 110 | [IFMA](curves-in-vectors.md) and [AVX2](curves-on-avx2.md), which has 16 registers and no 52-bit multiplier. The protocol fixes 18 Keccak permutations and 135 blocks of SHA-256. Hashing eight calls at once would need our own ML-KEM and HKDF. |
| the rest of the calls' thread | 20; 5 µs | **25**; 35 | Missed, and it was 40 and 54. A request's steps on the vault's thread add about 6. No function of ours has over 2%. A call's state leaves the cache during its commit, and a read copies 8 KiB. Mapping the files would take `unsafe`, and a hung disk would then stop the thread. |
| each follower | 0.7; 0.3 µs | **0.69**; not timed | That is the median of 15 rounds of 0.58 to 0.93, with LTO, and 0.74 without. The code is unchanged. It leaves out the journal and links, so the aim is still missed. A quarter is the search of frozen tables. It could stop at a command's stamp, but then memory would no longer override every carried head, which the count's argument uses. [Fetching rows together](a-cheaper-storm.md) gained under 1%. The rest is five tables that miss the cache, and decoding. |
| the fixed cost | 0.045; 0.01 cores | not timed; **0.083** among 45 | Missed. The marks' second sync has gone, which spared the journal's thread a sixth of its wake-ups. Each 12 ms beat still wakes two threads about 15 times, with cold caches. A beat of 24 ms would save 0.025 cores, and add 9 ms to waits that may grow by 3. |

**At light load little is saved.** A lone call pays for whole vectors, two crossings and its own writes. Only waiting for company would share those, and a box never waits.

## More than the right password

One run for each size on the Zen 3, unpinned, with lean phones, 400,000 accounts and 4 s for each row. Cells have all boxes' cores, and the p99 in ms. No call failed, and no run broke a promise.

| calls a second | 5 boxes | 15 | 45 | gateways' cores, with 5 |
|---|---|---|---|---|
| 100 right tries | 0.9; 113 | 1.3; 184 | 3.7; 361 | 0.1 |
| **by datagram:** 3,900 right tries | 3.1; 103 | 3.6; 105 | 5.2; 108 | 0.8 |
| 3,700 tries, half of them wrong; the p99 of those | 3.1; 277 | 3.9; 286 | 7.7; 308 | 0.8 |
| 4,300 enrollments | 2.7; 191 | 4.1; 194 | 6.9; 203 | 0.8 |
| 20,000 enrollments, for 3 s | 5.4; 207 | 9.3; 300 | 15.2; 5,080 | 1.5 |
| 3,700 changes | 4.4; 532 | 6.4; 529 | 12.7; 667 | 1.0 |
| **by HTTPS:** 4,400 right tries | 3.7; 244 | 4.4; 213 | 7.3; 226 | 3.2 |
| 3,700 tries, half of them wrong | 2.9; 283 | 3.9; 286 | 9.2; 356 | 2.2 |
| 4,300 enrollments | 2.9; 213 | 4.1; 209 | 8.7; 257 | 3.2 |
| 3,700 changes | 4.5; 661 | 5.9; 919 | 11.3; 6,140 | 3.5 |

With 45 boxes the host withheld 131 s of CPU, and the generator was 2.4 s and 0.2 s late in the two cells over 5,000. Only 10,300 of those enrollments a second were served, so **20,000 on 45 boxes is not shown.** The right tries by HTTPS began while changes were still settling.

**A change is the dearest call, and is not mended.** Every box applies its attempt, its record, five fences and its settling. A profile of changes was as flat as the others: applying was 7% of a box, and the largest function 2%.

## Wrong guesses

- **That allocating was 3%, and another allocator no use.** With thousands of calls under way, glibc's lists of free chunks miss the cache, and it was 14%. The earlier trials were lost in the machine's noise. So was the first at fetching admission's counts together.
- **That the AES library wastes 3% on spreading its keys.** It does so only without full LTO.
- **That switching threads was 6%.** Most of that was `perf -p`, which sets a timer at each switch. `perf -C` does not.
