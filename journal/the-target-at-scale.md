# The target, on separate machines

**Problem.** The target's load has never been run. The most that 32 cores have served is [about 20,000 tries a second](cpu-on-the-new-store.md). By arithmetic the storm needs 18 to 36 cores for the nine boxes that stay, 10 for gateways and 15 for the generator.

These runs were [repeated on later code](the-target-again.md).

## The questions

They were written before any machine was borrowed. The fleet is 15 boxes, of two cores with AVX-512 IFMA or four without, and its accounts are aged.

1. In the storm, with 75,000 tries a second, half of them wrong, and two sites down: is the p99 under 1 s, on the even map and the world map? Do boxes that return in the middle make anything worse?
2. Does the same fleet take 20,000 enrollments a second?
3. At peak, on the three maps, is each site's p99 within 30 ms of its limit? And with a site killed?
4. What does a rotation add to the p99 at peak, when boxes have cores and disks of their own?

The smallest fleet for that has a machine for each box, and about twice the cores that gateways and generators need on paper, since the network between the machines costs them CPU too.

## Method

[The rehearsal](../bench/rehearsal/README.md) ran with `--lean --box-cores 0,1`, on a plain release build of `dfd58a4a`, without link-time optimisation. **Each figure is from one run.**

- Each box was pinned to two cores of a virtual machine of four: an AMD EPYC of family 26, with IFMA. There were 22 gateways and 33 load machines, of four cores each.
- **The machines were noisy.** In most phases the host withheld 0.5 to 1.9 cores from some box, and up to 2 from some gateway. The network was a tunnel, which took about 0.7 cores beside a box in the storm. Quiet machines may do better.
- The storm had 10 million accounts, and the others 5. All fitted in the page cache.
- Each of the ten runs that ended had every call checked, with no violation. The clocks drifted, so the checker's slack grew from 41 to 112 ms.
- Below the full storm, generators dropped nothing, and were 4 to 11 ms late at p99. No gateway's socket overflowed in any run. In the full storm, two or three gateways on starved machines shed calls.

## 1. The storm: missed

This is `workloads/storm-and-return.toml`, whose first 45 s are `storm.toml`. Waits are of recoveries, in ms. Where over 1% failed, there is no p99.

| | calls served a second | p50 | p99, or the share that failed | while the sites return | 20 s later | generators' lag at p99 |
|---|---|---|---|---|---|---|
| even | 77,000 | 384 | 5.7% | 12% | 1,970 | 46 |
| world | 59,100 | 1,260 | 30% | 44% | 14% | 213 |
| even, boxes not pinned | 62,900 | 1,130 | 24% | 29% | 5.9% | 159 |
| even, at 0.6 of the rate | 46,100 | 208 | 709 | 456 | 261 | 7 |
| world, at 0.6 | 45,900 | 402 | 1,280, and 8 failed | 4,100, and 170 failed | 484 | 7 |

In the second and third rows so many people waited that generators dropped 7% and 4% of the calls, which count as failed. In the first they dropped none until the return, and then 0.6%.

**Both cores are full.** In the first row a box took 1.64 to 1.91 cores: about 1.05 for calls, 0.6 for the vault's thread, and 0.12 for the journal and the store. Boxes shed 15,000 requests a second, and their queues were 86 ms long.

**The vault's thread is next.** With all 15 boxes up it took 0.6 to 0.76 cores in each, and waited for a core 0.2 to 0.3 of the time. So more boxes do not help. Ten seconds of it, on a box that led no log, on the world map:

| | share |
|---|---|
| `memmove` | 14% |
| `Table::get` and `Chunks::at` | 14% |
| `ExtractIf::next`, which we take for the scans of open requests | 5.6% |
| `Ledger::attempt`, `Request::renew_read`, `Ledger::generation_of` | about 3% each |

**We guessed that four cores would pass, and they did worse.** One of the nine boxes lost 1.5 to 1.9 cores to its host, so the run does not show what four cores are worth. It does show an overload that feeds itself:

- A commit took 389 ms, against 174 in the first row. 44,000 attempts a second went to distant logs, against 9,000. So 63,000 calls made 125,000 attempts, each of which every box applies.
- Boxes dismissed all their calls at once as `no_majority`, again and again, and 32,000 apps were told so in 30 s. In the first row 5,400 were. `Vault::takes_part` does that after 400 ms without word in four logs. We infer that a late thread is enough; no metric says which test failed.

**Returning boxes make it worse** wherever the others have little to spare. At 0.6 on the world map they took 10 to 18 s to be seated. Meanwhile leaders sent other sites up to 48 MB/s each, in place of 3 to 6, and boxes shed 7,500 to 13,600 requests a second.
The returned gateways sent everything to distant boxes, and attempts rose from 47,000 a second to 66,000 for the same people. We suspect hedges. Two boxes were also starved by their hosts just then.

## 2. Mass enrollment: met

`mass-enrollment.toml` ran on the even map. It made 20,000 enrollments a second, with a median of 199 ms and a p99 of 246. No call failed, and all 640,423 keys came back. The busiest box took 1.12 cores.

## 3. Peak: missed at every site

This is `tenth-year-site-loss.toml`, with 34,000 calls a second. No call failed. The limits are the round trip to the nearest majority, worked out by hand.

| ms, by site | limit | median | p99 | limit without site 0 | p99, from 9 s after its death |
|---|---|---|---|---|---|
| even | 80 | 118, 122, 127, 115, 115 | 189, 174, 227, 184, 176 | 80 | 529, 172, 216, 200, 186 |
| atlantic | 65, 40, 65, 70, 110 | 104, 89, 110, 125, 144 | 173, 160, 174, 215, 170 | -, 95, 125, 95, 130 | 476, 229, 218, 244, 227 |
| world | 90, 145, 145, 175, 165 | 137, 192, 187, 227, 210 | 225, 271, 253, 306, 284 | -, 165, 160, 205, 165 | 738, 315, 295, 376, 304 |

- **Even the median is 34 to 55 ms over.** On the even map a commit took 104 ms on average, and a sync 4.2. The exchange took 1.7 in a box. About 14 more were outside the boxes: in gateways, lean phones and the tunnel.
- We cannot part the tail from the machines' noise. The site with the p99 of 227 had the box that lost most to its host, and whose syncs took 12 ms.
- Age costs little on the even map: the p99 was 194 with no typo, and 223 after nine. On the world map it was 273 and 403.
- **A site's death adds 285, 266 and 417 ms** to the p99 of the worst 10 s, against a target of 130 on the even map. It lasts as long as the outage, since each new phone must find out for itself. On the even map that site's median stayed at 337.

## 4. A rotation: no figure

`hushvault rotate`, begun 30 s into 85 s of that peak, **had not returned after 200 s.** The rehearsal then gave up, before its audit and report, and the machines' records were not kept.
The likely cause is that [many recent wrong guesses hold up the drop](epoch-keys-attacked.md) for up to 20 minutes. If so, every rotation at peak takes that long, and `--rotate-at` needs `--patience 1500`.

## What else went wrong

- The first storm never began, because of [a bug in the generator](bugs/lean-calls-for-every-machine.md).
- The second had 15 load machines and 14 gateways. Its generators were 737 ms late, so its waits are left out. Between machines a lean phone needs a socket of its own, and cost 320 to 670 µs, not 200.
- **Most killed boxes logged `a block of log N is damaged` when they started,** for up to five logs, though nothing had touched their disks. All caught up. They had [removed a block that they still needed](bugs/killed-box-reports-a-damaged-block.md).
