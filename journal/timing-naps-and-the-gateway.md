# Timing the naps and the cheaper gateway

**Five one-core boxes serve at most 25,600 tries a second against 0.3.0's 18,900, or 1.36 times as many. The aim of two to three times is missed.** At a quarter of peak, 45 boxes take 7.8 cores against 11.1, and their slow start is gone. A lost site's tail is no better, and boxes take a quarter more memory.

**Problem.** On crowded machines, [one run](the-target-a-fourth-time.md) of a build with [naps](naps.md), a changed queue and the gateway's rounds served 54,000 a second, against 74,000 for `dc6ddb20`. On a quiet machine we find no such loss.

## Method

Two builds ran by turns, three times each, [built as before](timing-after-0.3.0.md), with `bench --fill --lean`. Both had the newer generator, through `--programs`, and their own gateways. The five boxes had `--boxes-per-site 1 --box-cores 1 --gateway-cores 2`.
The machine was virtual and ran nothing else: 32 cores of an AMD EPYC of family 25, model 1, without AVX-512 IFMA. Its cores waited for their host 1 to 15 s in a run. No run had a violation.

Scenes are short, steps have no rest between them, and each run has the same seed. A cell gives the runs in order. Waits are in ms, and a dash means that the p99 fell on a failure. *Lag* is how late the generator began calls, at p99.

## Did the last changes slow full boxes? Not here

The newer build is "Note that limit failed on 0.3.0's boxes with a filled past". Lag was at most 8 ms, and 52 in the worst second.

- **Steps:** `limit.toml` for 12 s, and then 4 s each at 10, 15, 20, 23, 26, 30 and 35 thousand a second.
- **Storm:** `storm.toml`'s mix on 600,000 accounts and the world map, with two of the five boxes dead. After 9 s came 5 s each at about 9, 12, 15 and 18 thousand.
- **45 boxes,** since five take no naps: the world map at half of peak for 6 s. Then two sites died under the storm's mix, and we read the seconds from 4 to 11.

| scene | | `dc6ddb20` | newer |
|---|---|---|---|
| steps | most served | 25,586; 24,488; 25,560 | 25,894; 23,672; 25,755 |
| | p99 at 20,000 | 207; 203; 769 | 215; 692; 205 |
| | p99 at 23,000 | 258; 448; 185 | 197; 477; 196 |
| | p99 at 26,000 | 659; -; 209 | 6,590; -; 595 |
| | boxes' µs a try at 23,000 | 213; 214; 207 | 206; 211; 205 |
| | gateways' µs | 65; 67; 63 | 53; 55; 49 |
| | recoveries failed, from 26,000 up | 164; 2,110; 376 | 2,664; 7,496; 178 |
| storm | most served | 13,268; 13,853; 13,937 | 14,622; 14,150; 13,486 |
| | p99 at 9,000 | 707; 707; 704 | 704; 707; 737 |
| | boxes' µs at 9,000 | 302; 302; 302 | 299; 297; 310 |
| | recoveries failed, from 12,000 up | 6,012; 7,758; 4,100 | 4,109; 5,247; 9,297 |
| 45, half of peak | cores | 15.2; 15.5; 13.8 | 14.0; 14.3; 14.1 |
| | p99 | 786; 804; 617 | 782; 624; 774 |
| 45, two sites dead, 13,700 a second | cores | 12.7; 12.8; 12.1 | 12.3; 13.1; 12.2 |
| | p99 | 864; 761; 735 | 748; 1,090; 752 |

Only the gateways' ranges are apart. Past the limit, the newer build failed more recoveries in two of three pairs of steps, which three runs cannot settle. Nothing here tries full boxes of two cores, full boxes that nap, or a real network.

## Against 0.3.0

*Now* is "Record a run of the cheaper gateway with boxes of 0.3.0".

The 45 boxes ran these scenes of `forty-five.toml`, in this order, and no call failed. Lag was at most 6 ms, and 26 in the worst second. The site is killed 1 s into `loss`.

| scene | | median | p99 | boxes' cores | their µs a try | gateways' µs | largest box, MiB |
|---|---|---|---|---|---|---|---|
| `calm`, the first 14 s | 0.3.0 | 107; 109; 110 | 127; 243; 173 | 10.9; 11.1; 11.4 | 1,361; 1,389; 1,419 | 131; 133; 135 | 86; 80; 82 |
| | now | 105; 105; 104 | 119; 118; 115 | 8.0; 7.8; 7.3 | 998; 975; 912 | 99; 97; 91 | 106; 107; 110 |
| `sync5`, 5 s | 0.3.0 | 129; 132; 135 | 146; 149; 152 | 10.7; 11.8; 12.2 | 1,343; 1,485; 1,530 | 132; 133; 137 | 86; 85; 89 |
| | now | 120; 119; 117 | 153; 135; 132 | 8.8; 8.8; 8.2 | 1,107; 1,103; 1,030 | 104; 101; 96 | 113; 113; 115 |
| `half`, 5 s | 0.3.0 | 116; 114; 121 | 226; 136; 159 | 16.8; 15.3; 16.3 | 1,066; 968; 1,037 | 96; 94; 99 | 108; 107; 108 |
| | now | 114; 112; 111 | 144; 148; 140 | 13.9; 12.4; 12.1 | 881; 784; 773 | 88; 82; 79 | 131; 127; 134 |
| `loss`, 8 s | 0.3.0 | 112; 113; 115 | 322; 323; 329 | 9.4; 9.9; 10.5 | 1,161; 1,231; 1,301 | 132; 134; 137 | 114; 110; 113 |
| | now | 111; 110; 111 | 320; 314; 320 | 8.5; 7.7; 7.9 | 1,052; 955; 977 | 123; 111; 113 | 142; 139; 143 |
| `back`, 5 s | 0.3.0 | 113; 112; 114 | 371; 356; 308 | 13.1; 12.6; 12.9 | 1,620; 1,554; 1,600 | 141; 142; 143 | 124; 125; 119 |
| | now | 110; 110; 109 | 338; 295; 330 | 11.5; 11.0; 10.6 | 1,417; 1,365; 1,317 | 119; 117; 111 | 147; 154; 149 |

The worst second of `calm` had a p99 of 140, 352 and 206 ms in 0.3.0, and has 128, 125 and 121 now.

The five boxes ran `limit.toml` for 12 s, and then steps of 4 s. Lag was at most 5 ms, and 27 in the worst second. No call failed now. In 0.3.0, 2,933, 0 and 1,927 recoveries did, but it was further past its limit.

| offered | | served | median | p99 | boxes' µs | gateways' µs |
|---|---|---|---|---|---|---|
| 14,000 | 0.3.0 | 13,621; 13,849; 13,764 | 103; 98; 101 | 265; 109; 168 | 340; 308; 325 | 83; 77; 82 |
| | now | 13,878; 13,845; 13,864 | 99; 99; 98 | 111; 109; 108 | 278; 262; 254 | 59; 60; 60 |
| 17,000 | 0.3.0 | 17,126; 16,902; 15,932 | 127; 101; 115 | 495; 120; 1,640 | 287; 277; 305 | 76; 68; 87 |
| | now | 16,894; 16,932; 16,896 | 101; 100; 100 | 116; 111; 116 | 247; 228; 235 | 58; 55; 55 |
| 20,000 | 0.3.0 | 17,492; 19,781; 18,710 | 234; 123; 261 | -; 358; - | 284; 250; 266 | 101; 67; 111 |
| | now | 20,004; 20,010; 19,996 | 104; 102; 105 | 151; 125; 262 | 226; 213; 230 | 53; 49; 57 |
| 23,000 | 0.3.0 | 17,485; 20,804; 18,830 | 327; 230; 271 | -; 6,690; 9,630 | 285; 240; 265 | 137; 90; 133 |
| | now | 22,855; 22,774; 22,726 | 104; 104; 107 | 191; 146; 569 | 203; 203; 208 | 52; 49; 52 |
| 26,000 | 0.3.0 | 17,722; 20,247; 18,881 | 507; 294; 319 | 7,250; 5,680; 6,250 | 281; 246; 264 | 143; 127; 136 |
| | now | 25,611; 25,662; 24,380 | 123; 125; 154 | 591; 520; 2,190 | 193; 193; 204 | 56; 53; 68 |

## All of peak does not fit on this machine

`peak.toml` ran once on 45 boxes of the new build, for 15 s from their start, with 600,000 accounts. It served 20,400 of 31,800 calls a second, and 57,988 recoveries and 4,312 enrollments failed. **Lag was 1,240 ms, so this says nothing of the fleet's limit.** Boxes took 15.5 cores, the generator 8.9 and gateways 3.2.
