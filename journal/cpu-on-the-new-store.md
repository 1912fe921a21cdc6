# A box's CPU on the new store

**Problem.** The aim is four times the tries of 0.1.0 on five boxes of one core with AVX-512 IFMA, and twice without. [Rounds](calls-in-rounds.md) missed both, and were timed before the new store.
**Without IFMA the medians now give 2.07 times, and the worst pair of runs 1.68. That meets the aim with no margin:** [a later build](#cold-records-and-calm-waits) with more accounts served 6% less.
**[The final timings](final-timings.md), with as many accounts for both, gave 1.56 times, which misses it.**

Unless a line says otherwise, figures are from a quiet AMD EPYC of family 25 (Zen 3, without IFMA), and both builds' boxes had LTO.

## The limit

`hushvault limit workloads/limit.toml --seconds 4 --gateway-cores 2`, the builds in turn. Each search began near its limit. The generator kept up at each limit, and no run broke a promise.

| | 0.1.0 | now | ratio of the medians |
|---|---|---|---|
| tries a second, without IFMA | 11,944; 8,855; 9,722 | 20,104; 20,128; 19,932 | 2.07 |
| µs a try at those limits | 400; 513; 460 | 230; 223; 232 | |
| tries a second, with IFMA | not timed | not timed | |

The new build was that of "End each round of the followers' benchmark…", before each read opened its file.
**It had 600,000 accounts, and 0.1.0 had 300,000,** so that an account is called about as often. Both defer an account with four tokens, and on 300,000 a faster build meets more of those.
Two earlier searches on 300,000, with [the product still unrolled](curves-on-avx2.md), found only 16,686 and 17,292, where a fresh fleet held 19,200.

Boxes answered 24,000 a second in all three runs, at 203 to 207 µs, but with a p99 of 246 to 1,590 ms. We presume that folds make some of that tail. One takes 65 ms even on Zen 5, at every box at once, and shares the core equally with calls.
A lower priority for merges was not tried, since a flood could then stall the disk.

## Cold records and calm waits

The same search with 2.1 million accounts, on a later build in which each read opens its file. 0.1.0 was not run beside it.

| | tries a second | µs a try |
|---|---|---|
| records in the page cache | 18,871 | 245 |
| cold: all segments dropped from it four times a second, so that a run read 10 GB | 17,355; 17,352 | 279; 279 |

One more warm search found only 11,904, while the machine's host withheld 192 s of CPU.

With 300 real phones a second, in turn, the median wait was 94.7, 101 and 94.4 ms in 0.1.0, and is 96.1, 94.2 and 94.8. The p99 was 103, 111 and 103, and is 105, 102 and 103.

## What each change gains by itself

| change | gain |
|---|---|
| [the curves on AVX2](curves-on-avx2.md) | 186 to 81 µs of curves a try |
| its product as a loop | 81 to 74 |
| "Spend no inversion on an empty batch" | Each stage of a round that had no call paid the library for one. That was 2% of a profile at 2,500 tries a second, on a busy Zen 5. |
| rounds of 64 calls; not kept | Nothing that showed: the two earlier searches above had 32 and 64. |
| mimalloc, preloaded; not kept | Allocating fell from 3.1% of the profile to 1.5%, but a try took 246 µs against 232. |
| "Reuse a worker's buffers, and fetch a round's counts together"; reverted | 326 and 334 µs against 336 and 334, for three boxes on a core of the busy Zen 5. |

## Each part against its roofline

The first four rows split the 222 µs of one run at 22,000 tries a second, by its profile. The product was still unrolled.

| part | µs a try | roofline | in the way |
|---|---|---|---|
| curves | 97 | about 45 | By themselves they take 74 for this mix. Batches leave cells empty, and tables fall out of the cache. |
| other cryptography | 28 | | ML-KEM is 12, SHA-256 7, and AES, with a page of the store, 5. The formats fix those. |
| the rest of the calls' thread | 44 | 5 | The system is 16, allocating and copying 11, and admission 4. No function of ours has more than 3. The aim of 20 is missed. |
| the vault, the journal and the store | 41, 8 and 3 | | They include the fixed cost, and following at five boxes. |
| all cryptography with IFMA, on the busy Zen 5 | 40 in batches, 74 alone | 14 | Curves are 14 of the 40. The aims were 40 and 90. |
| applying at a follower, likewise | 0.74 to 0.93 | 0.3 | About a quarter is the search of frozen tables. The aim was 0.7 with the journal and links, which this leaves out. |
| all of following, at one of five boxes | at most 6.5 | | From 700 to 17,700 tries a second, in one run while the host withheld CPU. That box also led a log and took a few calls, so this is a loose bound. |
| the fixed cost: cores a box at 100 tries a second | 0.072 among 15, and 0.085 among 45 | 0.01 | The aim of 0.045 is missed. Over half is the system: wake-ups, sends and [three syncs a beat](calls-in-rounds.md#syncs-which-are-unchanged). |

| other work, one run each on five boxes of one core | calls a second | p99, ms | µs a call |
|---|---|---|---|
| enrollments, for 3 s | 20,056 | 182, of the recoveries beside them | 199 |
| half of the tries wrong, on aged accounts | 13,101 | 210 | 332 |
| more of those, with the product still unrolled | 15,187 | 2,560 | 322 |

## Wrong guesses

- **That 20,000 enrollments a second were an overload.** The run does not end in its time because the audit recovers every new account, at about 2,000 a second.
- **That the generator hides the limit.** It still takes 185 to 200 µs, against an aim of 100, and is unchanged. But on 12 cores it played 35,000 a second with a lag of 7 ms.
- **That `consensus/tests/cost.rs` still measured a follower.** It merges nothing, so its frozen tables piled up, and a try went from 1 µs to 84. Each round now has a new log.
