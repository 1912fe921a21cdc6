# The final timings

**Problem.** [The last comparison](cpu-on-the-new-store.md) with 0.1.0 gave the new build twice the accounts, and the box has changed since. This one times d4ee4d52 against 0.1.0 (aa270df3) on equal terms, and against the first version (764d33a).

**Without IFMA the limit is 1.56 times that of 0.1.0, by the medians. The aim of twice is missed.** The three pairs gave 1.55, 1.47 and 1.85. [The last section](#again-with-jemalloc-long-rounds-and-a-paced-store) times a later box.

Each comparison had a virtual machine of 32 cores that ran nothing else: an AMD EPYC of family 25, model 1 (Zen 3, without AVX-512 IFMA), whose host had other tenants.
The builds ran in turn, three times each, and every run is below, in order. All boxes had LTO and one codegen unit, as in `deploy/build`, but stand-in chips. No run broke a promise.

## The limit, against 0.1.0

```sh
hushvault limit workloads/limit.toml --out out --seconds 4 --gateway-cores 2 --account-scale 2 --rate-scale 3.2
```

That is five boxes of one core, 80 ms apart, within a p99 of 240 ms. The same tool drove 0.1.0, with `--programs` and `--rate-scale 1.6`, so each search began with a step above its limit.
Both enrolled 600,000 accounts just before. To shorten the untimed enrollment and audit, the tool was built with twice and five times their calls at once. The generator kept up at each limit.

| | 0.1.0 | d4ee4d52 | ratio of the medians |
|---|---|---|---|
| tries a second | 10,776; 11,834; 11,154 | 16,661; 17,424; 20,673 | 1.56 |
| p99 there, ms | 221; 218; 208 | 207; 196; 194 | |
| boxes' µs a try | 439; 403; 415 | 277; 260; 225 | 0.63 |
| gateways' µs a try | 106; 101; 97 | 77; 73; 64 | 0.72 |
| served in the first step, of 13,000 and 26,000 offered, with a p99 of 2 to 6 s | 10,025; 9,252; 10,748 | 21,889; 20,209; 24,490 | 2.18 |

The tail sets the new build's limit: at the lowest rate that failed it still served over 97% of what was offered, with a p99 of 271, 1,090 and 268 ms.
The earlier 2.07 differs at both ends. Its median for 0.1.0 was 9,722, and for the new build 20,104.

### Does the enrollment just before cost it?

We guessed that it leaves the store work to do. So on the second machine d4ee4d52 ran the same search both ways, in turn. 0.1.0 did not run there, so these give no ratio.

| | tries a second | boxes' µs a try | the same in the step of 12,870 a second |
|---|---|---|---|
| enrolled | 14,536; 17,302; 23,687 | 325; 261; 202 | 331; 347; 293 |
| `--fill` | 19,900; 18,146; 23,664 | 233; 258; 203 | 317; 334; 307 |

That does not settle it. The median is 15% higher with `--fill`, but identical runs differ by 63%, and the last pair is level.
In that pair the machine's cores waited about 1 s in all for the host's, against 2 to 4 s in the others. But the first machine waited no more than 1 s in any run, so that is not the whole cause.
Over all nine searches the limit lies between 14,536 and 23,687, with a median of 18,146. Nothing was profiled, and the earlier build was not run again, so a small regression is neither shown nor excluded.

## The limit with IFMA

**It is 3.2 times that of 0.1.0, by the medians, and the worst pair gave 2.6. The aim of four times is missed.** That would need about 118 µs a try.

The machine was an idle AMD EPYC of family 26, model 2, with 32 cores, and the search was the same. The new build had 1.2 million accounts from `--fill`, and 0.1.0 had enrolled 300,000, so that an account was called about as often.
Each search began at 57,000 or 16,000 a second. The generator kept up at each limit, and no run broke a promise.

| in turn | 0.1.0 | 7515550a |
|---|---|---|
| tries a second | 10,341; 10,358; 10,801 | 31,842; 29,107; 30,829 |
| boxes' µs a try | 440; 442; 427 | 155; 167; 159 |
| gateways' µs a try | 116; 105; 98 | 64; 68; 65 |

That is 3.0 times. The final box and gateway then ran under the same tool, from 41,000 or 13,000 a second. They had 30 cores, while tests ran on the other two.

| in turn | 0.1.0 | 6c5cb942 |
|---|---|---|
| tries a second | 10,263; 10,585; 11,264 | 33,518; 33,648; 29,464 |
| boxes' µs a try | 442; 445; 342 | 139; 147; 159 |
| gateways' µs a try | 106; 99; 84 | 49; 56; 52 |

## A tenth of peak, with real phones

```sh
sed 's/^seconds = 60/seconds = 20/' workloads/peak.toml >short.toml
hushvault bench short.toml --out out --boxes-per-site 1 --rtt-ms 80 --rate-scale 0.1 --account-scale 0.02
```

Each version ran its own tool and phones: about 3,200 tries a second on 100,000 accounts. The five boxes were not pinned, which the older tools cannot do. None of a run's 54,000 recoveries failed.

| on the first machine | 0.1.0 | d4ee4d52 |
|---|---|---|
| p50, ms | 93.6; 93.8; 94.0 | 93.6; 93.4; 93.0 |
| p99 | 103; 103; 103 | 102; 102; 101 |
| p99.9 | 187; 187; 186 | 179; 181; 181 |
| enrollments' p99 | 189; 190; 190 | 189; 189; 188 |
| boxes' µs a try | 904; 930; 947 | 961; 945; 893 |
| gateways' µs a try | 233; 237; 244 | 238; 236; 225 |
| the largest box, MiB | 87; 86; 86 | 100; 100; 100 |

| on the second | the first version | d4ee4d52 |
|---|---|---|
| p50, ms | 169; 168; 168 | 93.8; 93.3; 93.4 |
| p99 | 176; 175; 175 | 103; 102; 102 |
| p99.9 | 178; 177; 178 | 180; 182; 183 |
| enrollments' p99 | 174; 174; 174 | 189; 189; 189 |
| boxes' µs a try | 1,498; 1,419; 1,436 | 985; 909; 932 |
| gateways' µs a try | it has none | 243; 230; 233 |
| the largest box, MiB | 53; 49; 50 | 99; 100; 100 |

Calm waits have not grown since 0.1.0. **At this load, unpinned, the new build saves no CPU over it.** We presume that batches stay nearly empty, and that the fixed cost weighs most.

Against the first version a recovery waits 75 ms less at the median, and boxes take 35% less CPU, or 19% less with the gateways counted. Enrollments' p99 is 15 ms worse, the p99.9 of recoveries 4 ms worse, and a box with few accounts is twice as large.

## Again, with jemalloc, long rounds and a paced store

**With IFMA the limit is 3.1 times that of 0.1.0, so four times is still missed. Without, it is 2.3 times, and the worst pair gave 2.2.**
Both searches were as above, on the same kinds of processor, under [the cheaper generator](a-lean-generator.md). The new box also had the feature `jemalloc`. The generator kept up at each limit, and no run broke a promise.

| in turn | 0.1.0 | new | ratio of the medians |
|---|---|---|---|
| **with IFMA,** e6996f0b: tries a second | 13,359; 15,826; 13,310 | 40,958; 42,978; 37,712 | 3.07 |
| boxes' µs a try | 349; 285; 335 | 109; 99; 125 | 0.33 |
| gateways' | 81; 65; 78 | 48; 40; 54 | 0.62 |
| the generator's | | 106; 89; 116 | |
| **without,** 2f433754: tries a second | 8,374; 9,084; 9,007 | 21,174; 19,700; 21,104 | 2.34 |
| boxes' µs a try | 563; 460; 495 | 211; 236; 221 | 0.45 |
| gateways' | 128; 106; 113 | 62; 67; 65 | 0.58 |
| served in the first, overloaded step | 7,590; 12,303; 12,484 | 27,207; 21,812; 25,862 | 2.10 |
| seconds that the cores waited for the host's | 21.5; 0.4; 0.4 | 3.5; 1.7; 0.5 | |

The new build's own limit rose by 22% with IFMA and 21% without. **But 0.1.0, which has not changed, measured 26% higher than before on one machine, and 19% lower on the other.** We do not know why.
Against its earlier medians the ratios would be 3.9 and 1.9. So each ratio is good only to about a fifth. With IFMA the new build again had four times the accounts.
