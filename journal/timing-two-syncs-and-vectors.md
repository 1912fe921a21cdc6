# Timing the vectors, two syncs and fewer wake-ups

**Five boxes serve at most 24,900 tries a second against 0.3.0's 18,900, or 1.3 times as many. The aim of two to three times is missed.** At a quarter of peak, 45 boxes take about a sixth less CPU. The tail just after a start is no better, nor that of a lost site, and boxes take more memory.

0.3.0 (4a3cfe02) and "List what the trial of Backup left open", called *now*, ran by turns, three times each, [built as before](timing-after-0.3.0.md). Both had the new generator, through `--programs`, and their own gateways. Only the new build's tries carry an anchor.
The machine was virtual and ran nothing else: 32 cores of an AMD EPYC of family 25, model 1, without AVX-512 IFMA. Its cores waited for their host 2.2, 17.2 and 8.4 s in the runs of 0.3.0, and 2.4, 3.1 and 6.1 s in the others. No run had a violation.

**The time ran out before the new build's third run on 45 boxes,** so it has two. The phases are short, and each run has the same seed.

## Five boxes

`limit` cannot fill another build's disks, so `bench` offered fixed steps of `limit.toml`'s mix on 300,000 accounts: 5 s for the first, and 3 s for each other. The options were `--lean --fill --boxes-per-site 1 --box-cores 1 --gateway-cores 2`.
No step was repeated and none had a rest before it, so this is coarser than `limit`. The highest step that held a p99 of 240 ms is bold. A dash means that the p99 fell on a failure.

| run | offered | served | p50, ms | p99, ms | failed | boxes' µs | gateways' µs | generator's lag, ms |
|---|---|---|---|---|---|---|---|---|
| 0.3.0, 1 | 10,049 | 9,988 | 97 | 108 | 0 | 389 | 102 | 2.8 |
| | 14,426 | **14,157** | 102 | 171 | 0 | 323 | 81 | 3.0 |
| | 17,344 | 16,838 | 113 | 324 | 0 | 289 | 75 | 3.4 |
| | 20,781 | 19,498 | 196 | 2,410 | 0 | 256 | 80 | 3.5 |
| | 24,662 | 17,725 | 355 | 4,720 | 0 | 281 | 139 | 6.9 |
| now, 1 | 10,049 | 9,998 | 96 | 106 | 0 | 361 | 103 | 2.6 |
| | 20,746 | 20,206 | 102 | 157 | 0 | 230 | 65 | 3.0 |
| | 24,938 | **24,503** | 108 | 187 | 0 | 198 | 60 | 3.2 |
| | 29,910 | 25,199 | 160 | - | 2,457 | 198 | 81 | 3.2 |
| | 35,564 | 24,630 | 164 | - | 1,116 | 202 | 97 | 3.2 |
| | 43,001 | 25,160 | 183 | 6,500 | 0 | 198 | 113 | 3.3 |
| 0.3.0, 2 | 10,049 | **9,998** | 98 | 114 | 0 | 417 | 102 | 2.8 |
| | 14,426 | 14,089 | 108 | 490 | 0 | 335 | 85 | 3.1 |
| | 17,344 | 17,009 | 107 | 274 | 0 | 286 | 75 | 3.2 |
| | 20,781 | 18,024 | 240 | 7,410 | 4 | 276 | 108 | 3.5 |
| | 24,662 | 16,934 | 342 | 6,400 | 0 | 294 | 149 | 4.6 |
| now, 2 | 10,049 | **9,995** | 97 | 109 | 0 | 394 | 107 | 2.7 |
| | 20,746 | 19,828 | 139 | 1,510 | 0 | 245 | 80 | 3.2 |
| | 24,938 | 24,892 | 121 | 590 | 0 | 198 | 68 | 3.3 |
| | 29,729 | 23,610 | 165 | - | 6,744 | 211 | 100 | 3.4 |
| | 35,503 | 23,966 | 166 | - | 2,545 | 208 | 108 | 3.3 |
| | 43,001 | 23,951 | 195 | 7,420 | 0 | 208 | 124 | 3.4 |
| 0.3.0, 3 | 10,050 | 9,991 | 97 | 112 | 0 | 397 | 101 | 2.8 |
| | 14,426 | 14,141 | 102 | 202 | 0 | 324 | 80 | 3.0 |
| | 17,344 | **17,145** | 105 | 146 | 0 | 281 | 72 | 3.0 |
| | 20,781 | 18,937 | 196 | 4,230 | 0 | 263 | 87 | 3.7 |
| | 24,662 | 17,935 | 334 | 5,280 | 0 | 278 | 139 | 3.3 |
| now, 3 | 10,049 | 9,996 | 96 | 110 | 0 | 357 | 104 | 2.7 |
| | 20,746 | 20,171 | 109 | 477 | 0 | 237 | 71 | 3.0 |
| | 24,938 | **24,449** | 117 | 187 | 0 | 201 | 63 | 3.3 |
| | 29,729 | 24,233 | 164 | - | 7,258 | 206 | 94 | 3.3 |
| | 35,313 | 23,303 | 165 | - | 7,330 | 214 | 109 | 3.4 |
| | 42,994 | 20,986 | 441 | 9,250 | 88 | 237 | 139 | 3.5 |

- **The most served is steady, and the limit within 240 ms is not.** Each build's second run held only its first step, and the new one was offered nothing between 10,000 and 20,700.
- The second step covers about the tenth second after the start, so [the slow start](what-wakes-45-boxes.md#the-slow-start-not-mended) may have spoiled it. That is not shown.
- The failures under overload do not compare: the new build was offered up to 1.7 times what it can serve, and 0.3.0 only 1.3.

## 45 boxes

This is `forty-five.toml` with 150,000 accounts, without `sync20`, and with the phases below in their order. The site is killed 1 s into `loss`. No recovery failed, and the generator dropped nothing. Waits are in ms, and the runs are in order.

| phase | | median | p99 | boxes' cores | their µs a try | largest box, MiB | generator's lag, p99 | in its worst second |
|---|---|---|---|---|---|---|---|---|
| `calm`, 8 s | 0.3.0 | 107; 108; 108 | 119; 210; 330 | 10.2; 10.8; 11.0 | 1,278; 1,353; 1,384 | 69; 72; 69 | 3.2; 3.2; 3.2 | 3; 3; 4 |
| | now | 105; 105 | 283; 304 | 9.0; 8.9 | 1,128; 1,114 | 89; 91 | 3.3; 3.2 | 4; 4 |
| `rest`, 5 s | 0.3.0 | 109; 109; 108 | 136; 132; 131 | 11.7; 11.6; 11.0 | 1,461; 1,451; 1,381 | 81; 83; 79 | 3.3; 3.2; 3.1 | 3; 3; 3 |
| | now | 105; 105 | 120; 117 | 9.7; 9.0 | 1,213; 1,121 | 101; 103 | 3.2; 3.1 | 3; 3 |
| `sync5`, 5 s | 0.3.0 | 125; 134; 133 | 142; 167; 162 | 10.3; 11.2; 11.3 | 1,301; 1,421; 1,433 | 86; 86; 86 | 3.0; 3.2; 3.2 | 3; 3; 3 |
| | now | 115; 116 | 127; 128 | 8.8; 8.7 | 1,112; 1,099 | 106; 106 | 3.1; 3.1 | 3; 3 |
| `half`, 5 s | 0.3.0 | 114; 123†; 115 | 148; 192†; 145 | 15.7; 16.4†; 15.8 | 999; 1,045†; 1,003 | 109; 101; 106 | 5.0; 13.2†; 3.7 | 8; 28†; 4 |
| | now | 111; 111 | 137; 144 | 14.1; 13.6 | 899; 873 | 132; 128 | 3.7; 3.4 | 4; 4 |
| `loss`, 8 s | 0.3.0 | 111; 114; 113 | 319; 326; 324 | 9.1; 10.0; 9.7 | 1,124; 1,230; 1,197 | 118; 122; 118 | 3.5; 3.8; 3.6 | 4; 19; 4 |
| | now | 109; 110 | 318; 325 | 8.1; 8.1 | 1,004; 994 | 132; 135 | 3.6; 3.9 | 10; 38 |
| `back`, 5 s | 0.3.0 | 111; 113; 112 | 309; 318; 304 | 12.2; 12.4; 12.5 | 1,515; 1,539; 1,550 | 121; 119; 122 | 3.3; 3.6; 3.4 | 4; 5; 4 |
| | now | 108; 108 | 323; 294 | 10.8; 11.0 | 1,337; 1,361 | 146; 153 | 3.3; 3.4 | 4; 4 |

† The generator lagged, so this measures nothing.

The same runs timed [a gateway under junk](refusing-in-the-driver.md#figures).
