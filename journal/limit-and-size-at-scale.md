# The limit, 45 boxes and large disks, on separate machines

**Problem.** Three figures are beyond 32 cores. They can find the limit of five boxes of one core, but not of the target's 15, which would leave too few cores for gateways and generators.
45 boxes at peak do not fit. And [the runs at size](a-billion-accounts.md) had one disk for all boxes, and a tenth of peak at most.

## The questions

They were written before any machine was borrowed.

1. How many tries a second do 15 boxes of one core serve within a p99 of 240 ms, beside release 0.1.0? Every box applies every try, so the gain may be less than at five.
2. What are the waits at peak on 45 boxes with aged accounts, calm and with a site killed?
3. On 15 boxes whose own disks are nearly full, at peak: how fast does a wiped site rebuild, how much memory does a box take, how does the p99 compare with a million accounts', and how soon does a killed box vote from a cold cache?

Each box needs a machine of its own. Gateways and generators get the cores that [the last runs](the-target-at-scale.md) showed them to need.

## Method

[The rehearsal](../bench/rehearsal/README.md) ran on `7515550a`, with five sites 80 ms apart. Boxes were built with link-time optimisation, and pinned to one or two cores of a virtual machine of four or six: an AMD EPYC of family 25, model 17, with IFMA.
There were 14 to 20 gateways and 21 to 31 load machines. A disk wrote over 1 GB a second, and a sync took 3 ms.

**The machines were too noisy for a p99.** In nearly every phase the host withheld 2 to 3 cores from some box, some gateway and some load machine, and 0.2 from the median box of 45. Which machines suffered changed within minutes.
The network was a tunnel, which we could not pin, and a box pays for part of it. So rates and CPU compare builds, but say little of real hardware.

No run broke a promise. Every call was checked, but for the runs with a wipe, which checked all calls on half of the accounts. The clocks drifted, so the checker's slack grew from 47 to 172 ms.

## 1. The limit of 15 boxes: about twice that of 0.1.0

The mix of `workloads/limit.toml` ran on 3 million accounts, and rose by 7% every 4 s. The builds took turns. Each had its own gateways and generator, so the new one had lean phones, and 0.1.0 real ones.

| tries a second | 0.1.0 | now | ratio of the medians |
|---|---|---|---|
| the last step at which 95% were served and none failed, with a p99 under 1 s | 25,300 or more; 23,600; 22,800 | 51,300; 51,900; 51,000 | **2.2** |
| the p99 there, ms | 358; 289; 628 | 342; 598; 395 | |
| boxes' µs a try there | 481; 505; 535 | 240; 244; 234 | 2.1 |
| the highest step within a p99 of 240 ms | 13,800; 18,200; 18,200 | 27,600; 27,700; 36,700 | 1.5 |

We added the first row after seeing the runs. The last is the one that was asked for, but the p99 wandered around 240 ms at any rate, and often passed it at a lower step. The first climb of 0.1.0 ended before its limit.

**The aim of four times is missed, and three times the boxes serve only 1.7 times as many** as five do on a quiet machine with a newer processor. At the limit a box gave calls about half of its core. The vault's thread took 0.21 to 0.33, and the journal 0.04 to 0.09.

Those six runs had the machines that lost least to their hosts in a probe of 8 s. A first pair, with four boxes on starved machines, gave 18,200 and 38,700, and no step within 240 ms.
**In that overload two of the new gateways aborted,** on a share of 0/0 in the sieve. That is [mended](bugs/gateways-aborted-after-an-overload.md).

## 2. Peak on 45 boxes: no call failed, and the p99 is missed

This is `tenth-year-site-loss.toml`, with 34,000 calls a second on boxes of two cores. The second run left out the worst machines.

| ms | median | p99 | p99 by site |
|---|---|---|---|
| calm | 137 | 372 | 344, 470, 205, 227, 459 |
| | 127 | 316 | 194, 359, 204, 457, 236 |
| from 9 s after site 0 died | 193 | 554 | 579, 527, 269, 240, 804 |
| | 191 | 629 | 678, 552, 605, 473, 220 |

The median box took half a core, of which the vault's thread had 0.3. So a try cost 760 µs in all, twice as much as on 15 boxes. A commit took 107 to 113 ms when calm. No box shed a call, or had over 316 MiB.
With the site dead, nine apps and then one were falsely told `no_majority`, and tried again. The dead site's people had a median of 359 to 370 ms.

## 3. Large disks

Each of 15 boxes of two cores had **19.4 GB:** 450 million rows, of which 5 million had records. 260 million were in young segments, and each log had a full lap of blocks, as a billion accounts would. Those two set the memory and the time to start.
The options were `--ledger 450000000 --young 0.58 --bare 0.42 --cold`, and the slowest fill took 8 minutes. The load was `peak.toml` on aged accounts, 31,900 calls a second for 375 s. It ran once, and no recovery failed.

| | target | got |
|---|---|---|
| resident memory | 4 GB | 1.55 to 1.66 GB, and 2.3 in a rebuild |
| from a kill until it votes in every log, with a cold cache | 10 s | 6.6, 6.6 and **10.5 s,** of which it was held dead for 1 |
| a wiped site's rebuild | 200 MB/s a box | **83:** 233 s |
| calm p99, against a million accounts | within 10% | **472 against 183 ms** |
| the median | | 143 against 126 ms |
| boxes' µs a try | | 544 against 407 |

- Loading took 4.1, 4.2 and 7.1 s. The slow box's host withheld about a core. Only the machine's own cache was emptied, and its host may have had one.
- **The p99 is not the store's alone.** A starved gateway in the busiest site shed 840 requests a second. But the four other sites also had 234 to 333 ms, against 176 to 198.
  At size, merges took 0.13 cores in place of 0.02, and a box read 22 to 55 MB a second.
- **The rebuild waited for its lenders.** Each log came from one distant box, over one connection. The first 30 s went to blocks, and the last two logs ran alone at 23 MB/s each, with cores idle.

So a log was made to import from four lenders at once. Both ran once, on 30 million accounts with records, which is 7.1 GB, with peak spread evenly over the sites:

| | seconds until each box was seated | MB/s for the slowest | p99 in the first 20 s, and the next 30 |
|---|---|---|---|
| one lender | 76, 60, 76 | 94 | 385, 375 |
| four | 55, 48, 55 | 130 | 387, 549 |

Both had a p99 of about 430 ms long after the rebuild, so we cannot say whether the 549 is the price. With four lenders, the store's threads at a receiver took 0.8 to 1.5 of its two cores.

## What else went wrong

- The first run failed before its load, and the second was stopped in its fill. We had copied an older build, which still had [a bug in the generator](bugs/lean-calls-for-every-machine.md).
- We guessed that picking the quietest machines would clear the tail. It did not last for one run.
- No killed box logged a damaged block this time.
