# The figures of 0.4.0 on one machine

**Restarts and broken links meet most of their targets, and every target for CPU is missed.** A killed box with 100 million records votes after 2.4 s, against 0.3.0's 54. Five boxes serve 1.4 times as many tries, where the aim was twice.
**Two figures are worse than 0.3.0's:** a follower's vault thread for a wrong try, which we did not trace, and the p99 at half of peak. [A longer run](#half-of-peak-for-45-s) found that both releases stall every 10 or 11 s there, and could not tell their p99s apart.

## Method

The two releases ran by turns, three times each, [built as before](timing-after-0.3.0.md). The machines were virtual and ran nothing else: 32 cores of an AMD EPYC of family 25, model 1, without AVX-512 IFMA. Sites were 80 ms apart, or on the world map. No run had a violation.
`bench/turns`, in "Time 0.4.0 against 0.3.0, for measuring only", has each scene. Its workloads had new seeds.

The scenes on [CPU](#45-boxes) ran the final code, "Say what the review of the lapse inferred". The others ran that of "Leave alerts on the machine's own room out of the test of a calm fleet", which differs in the rule for announced moves. No scene makes a move.

A cell gives the runs in order. Waits are in ms, and a dash means that the p99 fell on a failure. *Lag* is how late the generator began calls, at p99. A run marked † had a late generator, so its waits say little.

## Verdicts

Figures are medians. Pairs are the even map and the world map.

| | target | 0.3.0 | 0.4.0 | verdict |
|---|---|---|---|---|
| a kill until the vote, at 10 and 100 million records | 10 s | 6.3; 54 | 1.3; 2.4 | met here, but [missed at 600 million](where-the-time-goes.md) |
| the whole fleet starts | 15 s | 5.8; 52 | 1.6; 2.6 | met; a billion rows were not timed |
| a box back from a long absence is needed: no key for | 5 s | 32.6 | 0.1 | met, in one run |
| an old disk of 1 GB votes; an empty one | 15 s | 4.3; 8.4 | 1.7; 7.8 | met, in a scene that 0.3.0 passes too |
| p99 while a restarted box reads its disk | 10% over calm | it has no vote | 3%, 3% and 18% | met in two runs of three |
| a soak with syncs of 0, 20 and 100 ms more | no owed call fails, no closing | at 100, 14% fail, and it closes twice | none | met, on five boxes |
| a rolling restart of 45 | three readings | | | not timed |
| one hub: the worst second's share | 80% | 1%; 2% | 78%; 82% | **missed**; met |
| its worst site's p99 | 450; 900 | 2,320; 2,770 | 419; 776 | met |
| a link cut, one way or flapping: the worst p99 | 200; 400 | 399; 583 | 151; 259 | met |
| a site hears nothing: the worst site's p99 | 500; 1,100 | 544; 1,070 | 531; 1,070 | **missed**; met |
| two sites die: until the last new leader | 0.6 s | 0.60; 1.17 | 0.23; 0.51 | met, but for one run of 0.63 |
| calls that fail then | none | none | none | met |
| the worst second of any fault | half served | 1%; 2% | 58%; 49% | met; **missed** |
| those faults on 45 boxes | | | | not timed |
| boxes at three times their limit, and the calm after it | 90%; 5 s | 95%; 10 | 101%; 10 | met, but [at only 2.5 times](#boxes-past-their-limit); **missed** |
| gateways at three times their limit | 90% | | | not timed here; [missed earlier](refusing-in-the-driver.md#deleted) |
| a full box without IFMA, µs a try | 150 | 270 | 193 | **missed** |
| with IFMA | 85 | | | no valid run |
| 45 boxes at a quarter of peak, cores | half | 11.4 | 7.4 | **missed** |
| their p99; with syncs of 5 ms | 110; 130 | 237; 149 | 117; 130 | **missed**; just met, with one run of 162 |
| all of peak on one machine | p99 of 140, none fails | 7,880† | 280† | **missed** |
| a gateway, µs by datagram; by HTTPS | 18; 220 | 42; 285 | 37; 276 | **missed** |
| a follower's vault thread, µs for a wrong try; an enrollment | half | 9.5; 4.7 | 12.9; 3.2 | **missed** |

## 45 boxes

These are `forty-five.toml`'s mix and phases, shortened, on a real disk. The site is killed 1 s into `loss`. Lag was at most 5 ms where there is no mark, and no call failed before `peak`.

| phase | | median | p99 | boxes' cores | gateways' µs | largest box, MiB |
|---|---|---|---|---|---|---|
| `calm`, 10 s | 0.3.0 | 108; 109; 108 | 147; 254; 237 | 11.4; 11.4; 11.1 | 134; 134; 132 | 78; 77; 76 |
| | 0.4.0 | 103; 104; 105 | 114; 124; 117 | 7.3; 7.4; 7.8 | 90; 92; 98 | 102; 100; 98 |
| `sync5`, 5 s | 0.3.0 | 128; 131; 128 | 150; 149; 143 | 10.9; 11.6; 11.7 | 135; 135; 133 | 85; 83; 85 |
| | 0.4.0 | 117; 118; 117 | 129; 162; 130 | 7.6; 7.6; 8.2 | 92; 93; 100 | 109; 106; 104 |
| `half`, 5 s | 0.3.0 | 117†; 114; 113 | 357†; 150; 161 | 16.1; 15.5; 15.3 | 99; 93; 92 | 103; 102; 98 |
| | 0.4.0 | 110; 110; 111 | 244; 244; 205 | 12.8; 12.6; 13.1 | 77; 75; 78 | 135; 132; 133 |
| `loss`, 8 s | 0.3.0 | 113; 112; 112 | 326; 318; 326 | 9.9; 9.5; 9.5 | 128; 132; 133 | 110; 113; 108 |
| | 0.4.0 | 108; 109; 109 | 328; 322; 314 | 7.3; 7.4; 7.6 | 106; 106; 111 | 139; 146; 140 |
| `back`, 5 s | 0.3.0 | 120; 115; 113 | 392; 341; 356 | 13.6; 13.4; 13.6 | 145; 142; 141 | 115; 116; 115 |
| | 0.4.0 | 109; 108; 111 | 330; 335; 353 | 10.9; 10.6; 11.9 | 105; 106; 111 | 144; 147; 143 |
| `peak`†, 4 s | 0.3.0 | 1,760; 1,580; 1,280 | 8,100; 7,300; 7,880 | 16.0; 15.9; 15.8 | 238; 245; 218 | 125; 116; 118 |
| | 0.4.0 | 125; 127; 224 | 280; 249; 1,910 | 18.2; 18.1; 16.6 | 65; 64; 89 | 157; 155; 150 |

**`half` had a p99 of 140 to 148 in [the last timing](timing-naps-and-the-gateway.md),** where it began 4 s later and had another seed. All three runs are now over 200. [A phase of 5 s is too short](#half-of-peak-for-45-s) to give a p99.

`peak` offered about 32,000 calls a second, with no attackers. 0.4.0 served 29,800, 30,200 and 26,600, with a lag of 54, 41 and 215 ms. None failed, but 4 s is less than a try's deadline, and [a longer run did fail](timing-naps-and-the-gateway.md#all-of-peak-does-not-fit-on-this-machine). 0.3.0 served 13,000, 12,900 and 14,800, with a lag of over 500, and 18, 1 and 34 calls failed.

### Half of peak for 45 s

**Both releases stall for a second or two, every 10 or 11 s, and those seconds set the p99.** The manual now gives this run's figure, which is worse than the short phase's.
It is one steady phase from the start, on the final code, by turns as above. The script is in "Time half of peak second by second, for measuring only". Each run served over 15,900 calls a second, with no failure or violation. Seconds count from 0.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| median | 115; 114; 117 | 111; 110; 111 |
| p99 | 220; 239; 280 | 271; 230; 348 |
| lag | 7; 6; 10 | 8; 4; 20 |
| the worst second's lag | 37; 58; 71 | 209; 25; 227 |
| boxes' cores | 16.1; 15.6; 16.2 | 13.2; 12.3; 13.0 |
| largest box, MiB | 140; 146; 148 | 184; 178; 178 |
| the median second's p99 | 139; 132; 138 | 130; 125; 130 |
| the worst p99 of seconds 8 to 9 | 240; 318; 409 | 348; 342; 553 |
| the worst p99 of seconds 19 to 20 | 289; 274; 264 | 304; 267; 301 |
| the worst p99 of seconds 29 to 31 | 276; 259; 325 | 504; 251; 203 |
| the worst p99 of seconds 39 to 41 | 250; 166; 224 | 201; 131; 132 |

**Shown.**

- The stalls come at the same seconds in all six runs. The fourth is slight in 0.4.0, and one run of 0.3.0 had another at second 4.
- In the first three, the boxes take about 2 to 7 more cores, and make more block files. Another program's slowest sync on that disk mostly takes 20 to 50 ms, against under 10 in most other seconds.
- The files `overwrites-LOG`, where [a purge](purging.md) stages its writes, first appear at second 8. More appear only around the later stalls. A log rests 10 s between purges.
- The count of new segment files does not follow the stalls.
- The generator is late in those seconds too, and its lag is in the waits. The two worst seconds, of 504 and 553 ms, had lags of 209 and 227.

**Guessed.**

- The purges cause the stalls. No run had them turned off.
- They hurt because 45 boxes start together, and so purge together, on one disk and 32 cores. Separate machines may feel less.
- The short `half` ran from second 15 to 20, so it ended just as a stall was due. A shift of under a second would put that inside it for one release and outside for the other. We did not keep those runs' seconds, or those of the last timing.
- The other short phases are as open to chance. So the gain in `calm`'s p99, from 237 to 117, may be partly luck.

**Not settled:** whether 0.4.0's stalls are deeper. Its median p99 is 13% higher, and its first stall was worse in each round. But the ranges overlap, its two worse runs had a late generator, and its usual second is better.

## Boxes past their limit

Three boxes had one core each, and their gateways three. After steps of 2 s up to about the limit came 5 s of overload, and then 13 s of a light load. Nine in ten of those who failed came back.
The script took its limits from earlier runs, and they were too low. **So the overload was 2.5 times what the boxes served, where the target says three.** The last run's history was being checked on six other cores as each began. No run that ended had a violation, and lag was at most 21 ms.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| served in the last step before it | out of time; 12,808; 12,863 | 17,414; 17,651; 17,442 |
| offered in the overload | 32,825; 32,576 | 44,025; 44,014; 44,087 |
| served | 13,047; 11,452 | 17,567; 17,234; 17,897 |
| calls that failed in it | 29,845; 42,695 | 52,164; 53,289; 49,199 |
| and after it | 3; 9 | none |
| s until calm | 9; 11 | 10; 10; 10 |
| s that the backlog needs at the best rate | 9.5; 11.3 | 9.7; 10.1; 9.1 |

## Five boxes

Each had one core, and its gateway two. After 8 s of `limit.toml` came steps of 3 s, with no rest. Lag was at most 7 ms. No call failed in 0.4.0. In 0.3.0, 12,392, 7,938 and 1,032 did, further past its limit.

| offered | | served | median | p99 | boxes' µs |
|---|---|---|---|---|---|
| 14,000 | 0.3.0 | 13,669; 13,502; 13,709 | 101; 111; 100 | 167; 264; 176 | 330; 351; 325 |
| | 0.4.0 | 13,735; 13,733; 13,719 | 100; 101; 102 | 132; 118; 124 | 277; 302; 311 |
| 17,000 | 0.3.0 | 16,678; 16,810; 16,923 | 105; 111; 102 | 231; 378; 177 | 288; 289; 278 |
| | 0.4.0 | 16,898; 16,910; 16,904 | 101; 104; 104 | 140; 151; 158 | 241; 263; 262 |
| 20,000 | 0.3.0 | 15,950; 17,747; 19,338 | 260; 259; 132 | -; -; 547 | 312; 281; 257 |
| | 0.4.0 | 19,896; 19,451; 19,443 | 103; 108; 109 | 148; 551; 625 | 223; 242; 244 |
| 23,000 | 0.3.0 | 17,335; 17,215; 19,915 | 304; 338; 239 | -; -; - | 287; 289; 250 |
| | 0.4.0 | 21,318; 23,206; 23,260 | 152; 143; 126 | 3,540; 1,160; 619 | 233; 211; 209 |
| 26,000 | 0.3.0 | 18,100; 17,421; 18,566 | 312; 497; 342 | -; -; 9,590 | 275; 285; 268 |
| | 0.4.0 | 25,058; 25,675; 25,336 | 154; 115; 130 | 4,500; 477; 615 | 199; 191; 196 |
| 29,000 | 0.3.0 | 18,469; 17,372; 18,994 | 270; 538; 354 | 7,080; 7,560; 6,430 | 270; 287; 262 |
| | 0.4.0 | 27,626; 25,873; 25,397 | 159; 171; 165 | 3,200; 2,950; 3,600 | 181; 193; 196 |

The tails from 20,000 up are also longer than in the last timing. In both scenes the worse steps begin about 15 s into the load, which may point at timed work in the boxes. That is a guess.

## A gateway, and a follower

The gateway had one core, and two ran at once. By datagram it had `examples/load.rs`. By HTTPS it had 2,330 tries a second and a real box, and used 0.56 to 0.70 of its core, so it was not full. Lag there was up to 50 ms.
The follower is the least busy of six boxes, in a site with no people. Its figure is the rise in CPU from 1,000 calls a second to 7,000, with its journal and links.

| µs a call | 0.3.0 | 0.4.0 |
|---|---|---|
| gateway, 35,000 datagram tries offered | 47.8, 41.5; 42.1, 39.3; 42.5, 42.4 | 38.2, 31.9; 37.4, 36.4; 38.2, 34.4 |
| 25,000 offered | 42.5, 38.3; 38.5, 37.6; 38.7, 39.0 | 32.9, 32.2; 35.5, 34.9; 32.8, 34.9 |
| by HTTPS | out of time; 302, 300; 260, 270 | 241, 251; 283, 290; 271, 281 |
| follower, a wrong try: its vault thread | 9.5; 8.5†; 9.8† | 13.2; 12.9; 11.5 |
| all its threads | 18.4; 41.3†; 28.8† | 14.4; 16.5; 13.0 |
| an enrollment: its vault thread | 4.7; 7.4†; 3.9† | 3.2; 3.9; 2.9 |
| all its threads | 4.4; 6.8†; 3.3† | 2.6; 2.4; 2.0 |

**Would the gateway gain from the box's build flags?** A little, and they did not ship. Each cell has six runs, and the host's noise between rounds exceeds the gain. Memory was not measured.

| µs a try | 25,000 by datagram | HTTPS |
|---|---|---|
| as shipped | 43.0, 42.5; 34.5, 35.9; 30.4, 30.2 | 328, 323; 250, 267; 236, 235 |
| with LTO | 42.3, 42.7; 32.5, 32.6; 29.8, 29.2 | |
| and jemalloc | 41.8, 39.2; 32.3, 30.2; 30.7, 27.4 | 277, 292; 257, 222; 209, 220 |

## Broken links and lost sites

Fifteen boxes ran `broken-links.toml` and `lost-sites.toml` at a quarter of their rates, which is 9,600 calls a second. The two maps ran at once, on 16 cores each. The worst phase's lag was 4 to 51 ms, which is in the waits.
In 0.3.0's first run on links the host withheld 356 s of CPU, and lag was 290 ms. Over 7,000 calls failed on each map, from the hub on. No call failed in any other run.
*Share* is that of the worst second, and *gap* the longest time with under half served.

| fault | | map | share, % | gap | p99 | the worst site's |
|---|---|---|---|---|---|---|
| calm | 0.3.0 | even | 96; 96; 96 | 0 | 182†; 137; 116 | 189†; 138; 116 |
| | 0.4.0 | | 96; 96; 96 | 0 | 119; 131; 115 | 121; 135; 115 |
| | 0.3.0 | world | 92; 95; 95 | 0 | 251†; 228; 208 | 264†; 237; 213 |
| | 0.4.0 | | 95; 95; 95 | 0 | 207; 221; 205 | 211; 229; 209 |
| a link cut | 0.3.0 | even | 90; 90; 91 | 0 | 399†; 412; 393 | 415†; 436; 408 |
| | 0.4.0 | | 96; 96; 95 | 0 | 130; 155; 128 | 137; 167; 133 |
| | 0.3.0 | world | 85; 86; 86 | 0 | 599†; 583; 576 | 677†; 667; 658 |
| | 0.4.0 | | 96; 95; 95 | 0 | 222; 242; 227 | 227; 256; 238 |
| one way | 0.3.0 | even | 93; 94; 95 | 0 | 376†; 327; 303 | 466†; 425; 400 |
| | 0.4.0 | | 96; 96; 96 | 0 | 166; 148; 151 | 173; 152; 162 |
| | 0.3.0 | world | 94; 93; 93 | 0 | 616†; 583; 558 | 706†; 679; 655 |
| | 0.4.0 | | 95; 96; 96 | 0 | 272; 259; 245 | 287; 277; 265 |
| flapping | 0.3.0 | even | 90; 91; 91 | 0 | 389†; 371; 355 | 445†; 418; 401 |
| | 0.4.0 | | 96; 96; 96 | 0 | 156; 138; 136 | 163; 143; 144 |
| | 0.3.0 | world | 88; 88; 88 | 0 | 467†; 449; 449 | 518†; 501; 502 |
| | 0.4.0 | | 96; 96; 95 | 0 | 243; 250; 236 | 303; 269; 305 |
| one hub | 0.3.0 | even | 0; 1; 7 | 1,350; 1,200; 1,000 | -†; 2,170; 1,970 | -†; 2,320; 2,240 |
| | 0.4.0 | | 78; 77; 78 | 150; 150; 150 | 394; 410; 393 | 419; 442; 413 |
| | 0.3.0 | world | 0; 2; 2 | 1,550; 1,200; 1,400 | -†; 2,350; 2,400 | -†; 2,770; 2,670 |
| | 0.4.0 | | 82; 81; 82 | 100; 100; 150 | 632; 610; 601 | 779; 776; 765 |
| a deaf site | 0.3.0 | even | 39; 57; 57 | 500; 0; 0 | -†; 403; 406 | -†; 424; 544 |
| | 0.4.0 | | 58; 57; 59 | 0 | 403; 411; 407 | 512; 547; 531 |
| | 0.3.0 | world | 50; 57; 56 | 250; 0; 0 | -†; 869; 848 | -†; 1,070; 1,070 |
| | 0.4.0 | | 56; 57; 56 | 0 | 852; 858; 852 | 1,080; 981; 1,070 |
| a site paused | 0.3.0 | even | 70; 71; 70 | 50; 50; 0 | 397; 418; 396 | 420; 453; 429 |
| | 0.4.0 | | 74; 76; 76 | 0 | 412; 395; 392 | 427; 415; 406 |
| | 0.3.0 | world | 66; 66; 65 | 0 | 617; 628; 616 | 632; 647; 635 |
| | 0.4.0 | | 70; 72; 70 | 0 | 628; 615; 614 | 647; 625; 638 |
| two paused | 0.3.0 | even | 63; 63; 63 | 250; 250; 250 | 543; 500; 507 | 937; 918; 927 |
| | 0.4.0 | | 70; 70; 70 | 250; 250; 250 | 546; 498; 520 | 934; 926; 931 |
| | 0.3.0 | world | 51; 47; 49 | 350; 550; 500 | 995; 931; 926 | 1,160; 1,240; 1,110 |
| | 0.4.0 | | 50; 49; 49 | 400; 400; 450 | 938; 924; 923 | 1,130; 1,080; 1,090 |
| two dead | 0.3.0 | even | 67; 82; 67 | 250; 150; 250 | 502; 476; 484 | 942; 913; 921 |
| | 0.4.0 | | 80; 81; 80 | 200; 200; 200 | 482; 472; 472 | 925; 918; 916 |
| | 0.3.0 | world | 51; 51; 51 | 400; 250; 250 | 840; 788; 788 | 1,100; 1,070; 1,070 |
| | 0.4.0 | | 53; 50; 47 | 300; 500; 350 | 787; 824; 826 | 858; 1,040; 1,040 |

Behind the hub, 0.3.0 falsely told 1,800 to 6,700 apps `no_majority` in each run, and 0.4.0 none.
When paused sites return on the even map, 0.4.0 is slower. Its p99 is 367 to 383 after one and 492 to 522 after two, against 197 to 364 and 282 to 401.

| s until the last new leader, by the boxes' logs | even: 0.3.0 | 0.4.0 | world: 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| a deaf site | 1.70; 1.52; 1.28 | 0.97; 0.96; 0.95 | 1.95; 1.76; 1.79 | 1.28; 1.18; 1.28 |
| a site paused | 0.64; 0.64; 0.64 | 0.52; 0.50; 0.49 | 0.95; 0.96; 0.96 | 0.78; 0.73; 0.78 |
| two paused | 0.67; 0.70; 0.68 | 0.51; 0.53; 0.51 | 1.11; 1.09; 1.11 | 0.88; 0.87; 0.87 |
| two dead | 0.61; 0.22; 0.60 | 0.24; 0.23; 0.22 | 1.10; 1.20; 1.17 | 0.51; 0.50; 0.63 |

## Restarts

Three boxes shared one copy of a fresh fill on a real disk, with an empty page cache and 2,280 calls a second. Each box's reads of over 64 KiB were held to 500 MB/s. A fresh fill has few blocks to replay, and small reads were not slowed, which both flatter.
For old and empty disks, fifteen boxes of one core held 1.1 GB in memory files, and took 4,000 enrollments a second. One site came back on disks that were 30 s old, and then another on empty ones. 0.3.0's minute did not show there.

| s, unless it is a p99 | 0.3.0 | 0.4.0 |
|---|---|---|
| 10 million records: a start until all serve | 6.3; 5.7; 5.8 | 1.4; 1.8; 1.6 |
| a kill until the vote | 6.5; 6.3; 6.1 | 1.3; 1.3; 1.4 |
| 100 million: a start until all serve | 52.3; 52.5; 52.4 | 2.4; 2.8; 2.6 |
| a kill until the vote | 54.0; 54.0; 53.9 | 2.4; 2.2; 2.6 |
| p99 before the kill | 117; 112; 111 | 109; 106; 106 |
| p99 from 10 to 22 s after it | 272; 265; 265 | 112; 109; 125 |
| old disks vote | 4.3; 4.3; 4.2 | 1.9; 1.7; 1.7 |
| empty disks vote | 8.7; 8.4; 8.0 | 7.8; 8.0; 7.8 |

At 10 million, the gateways and the generator had one core between them. In two runs of 0.3.0 the generator fell 13 and 25 s behind, and over 30,000 calls failed. So we quote no waits of that scene. No call failed in any other run.

The next cases ran on two cores each, from scripts that are not in the repository.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| a kill until the vote, with 2 million records read at 10 MB/s, s | 48.1; 48.2; 48.1 | 1.2; 1.2; 1.2 |
| with 268 files and syncs of 50 ms | 29.4; 29.7; 29.4 | 2.2; 2.2; 2.2 |
| three of five such slow boxes restart 15 s apart | it closes, each time | it stays open |
| syncs that the median call waits for | 4.6; 4.3; 4.6 | 2.8; 2.8; 3.0 |
| a soak of five boxes and 80 faults: owed calls that fail, of about 20,000, with syncs of 0 or 20 ms more | none | none |
| with 100 ms more | 2,732; 3,033; 2,748 | none |
| needless closings then | 2; 2; 2 | none |
| a box back from a long absence is needed: no key for, s | 32.6 | 0.1 |

The last case outran our time limit in all six runs, for both releases. Its figures are one run each on a busy machine, with the final code. We stopped a second run of 0.4.0 before its end, for lack of time.

## A phone's link, and the tap

Five boxes took 1,060 calls a second from real phones, with a delay on their link. Lag was at most 17 ms, and no call failed. **No packet was lost:** our rule for dropping them took no effect on that machine. 0.3.0's medians were within 10 ms of these, and its p99 within 80.

| 0.4.0 | 70 ms: median | p99 | 275 ms: median | p99 |
|---|---|---|---|---|
| cold | 236; 238; 237 | 280; 271; 266 | 646; 647; 647 | 697; 683; 677 |
| prepared | 164; 165; 164 | 172; 173; 173 | 369; 369; 369 | 378; 378; 378 |
| cold, by HTTPS | 381; 384; 382 | 420; 423; 423 | 1,210; 1,210; 1,210 | 1,240; 1,240; 1,240 |
| prepared, by HTTPS | 164; 165; 164 | 173; 174; 173 | 370; 370; 370 | 379; 379; 379 |

[`bench/tap`](../bench/tap/README.md) showed seven screens for each case in a run, on four cores. Each cell has the median and the longest, of 21 screens for 0.3.0 and 14 for 0.4.0. That is too few for a p99.

| | typed: 0.3.0 | 0.4.0 | pasted: 0.3.0 | 0.4.0 |
|---|---|---|---|---|
| the library | 92, 164 | 92, 105 | 139, 176 | 141, 166 |
| the terminal | 94, 113 | 93, 103 | 158, 185 | 154, 168 |
| Chromium with one worker | 125, 150 | 126, 141 | 330, 382 | 321, 360 |
| with four | 128, 147 | 129, 145 | 211, 264 | 225, 242 |

**One run of 0.4.0 failed in its set-up,** since an enrollment was not accepted. The output was cut off. The likely cause is that the benchmark's random passwords can contain `--`, which this release refuses as a new password. By arithmetic that hits one such run in eight. They no longer can.

## Runs that measured nothing

- **IFMA.** Only a busy machine had it. Three boxes shared one core there, and the gateways and the generator another. At 3,300 tries a second, 0.4.0 took 296, 284 and 296 µs a try, and 591, 763 and 541 with its vectors off. 0.3.0 took 431, 918 and 715. Lag was 65 to 3,730 ms, and only the runs with vectors failed no call.
- **Loss on a phone's link,** on the same two cores: 0.5% each way at 70 ms, and 2% at 275, twice each. The worst phase's lag was 1.7 to 3.6 s. No call by datagram failed, and 203 by HTTPS did.
- **A build outran its time limit.** That cost the first runs of boxes at three times their limit.
