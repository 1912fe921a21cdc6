# The storm on the world map

**Problem.** [On separate machines](the-target-again.md) its p99 was 1,780 ms, against 1 s, and 1.8% of calls failed while the two dead sites returned.
We had blamed the load. But five real boxes at a fortieth of the rate had a p99 of 1,140 ms too.

## What the map allows

Oregon and Frankfurt are down. A commit then takes 215 ms in Virginia, and 325 in Sao Paulo and Singapore. A new phone of a dead site adds two round trips.

| least wait, ms | in Virginia | Singapore | Sao Paulo |
|---|---|---|---|
| from Oregon | 345 | 655 | 675 |
| from Frankfurt | 395 | 645 | 735 |

Virginia has no room for three sites' people, so **the least p99 is 645 ms,** before the time to notice a dead site.

## The trace

We ran the real courier, gateway policy and admission in virtual time, against modelled boxes of two cores: 85 µs an `open`, 60 a `finish`, 0.35 cores fixed, and 0.15 more while lending.
It had no consensus, no HTTPS and no limit on gateways' CPU. It reached into private modules, and is not kept. At light load it gave 1,083 ms.

1. **A phone looked for a site one at a time, and by lot.** If its scout went to the other dead site, its next probe left at 100 ms. By Sao Paulo that made 1,080 ms. The order was a rotation, so half of Oregon's and Frankfurt's people went there.
2. **Returned gateways all sent their calls to Virginia,** the nearest. It filled, and sent its own people away. We take the rest to be a swing: each site's `full` came late, and to all gateways alike. The living sites' own people waited longest.
3. **Wrong passwords were hedged.** One takes about 1,040 ms here. While two sites were dead, half of those copies were lost. Their return alone raised the boxes' `finish` calls from 1.24 to 1.46 a try.

## What each change gains by itself

These are **the model's** p99 in ms, for five boxes at 24,000 tries a second, from one run each.

| | the storm | while the sites return | |
|---|---|---|---|
| before | 1,087 | 4,599 | |
| a distant box costs more with each call that we send it, times its usual load over 70% | 1,087 | 1,103 | Chosen, but from 50%. |
| a busy site gets 900 ms more before a hedge | 1,091 | 1,398 | Chosen, as "Tell a busy site from a dead one…". |
| the first from 50%, and a phone probes every site at 100 ms, in a mixed order | 749 | 1,098 | Chosen. |
| that from 70%, with silent dead sites; and if busy gateways also hold back their replies to probes | 884; 1,017 | 2,027; 1,191 | Not kept. It evens the load, but sends more people the long way. |
| the third row, spreading over crowded boxes too | 749 | 1,276 | Not kept. |
| **15 boxes at 72,000:** before; all three changes | 1,091; 747 | 4,957; 783 | |
| five that lose 15% of their time to stalls, with a pause of 500 ms as seats change: before; all three | 1,168; 814 | 7,136; 1,303 | |

**The price.** Virginia's boxes now run at 95% while the others have 66%, since the nearest site wins the probes. A new phone that has heard nothing in 100 ms sends three more probes, once.
Phones that use only HTTPS, and TypeScript, choose a site as before.

## On real boxes

Five boxes had one core each of a Zen 5, with `HUSHVAULT_NO_VECTORS=1` so that five cores could load them. The living ones were 70 to 93% busy. The load was `storm-and-return.toml` at 0.085 of its rate, on 400,000 accounts, with `--lean --fill --map world`.
Two sites' gateways were dead for 11 s, and their boxes for 17. The builds ran in turn, and the new one lacked the change to hedges. No call failed, and no run broke a promise.

| p99, ms | before | after |
|---|---|---|
| the storm | 1,110; 1,080; 1,090 | 744; 706; 804 |
| while the sites return | 1,090; 769; 789 | 769; 757; 793 |
| apps told `overload` | 210; 0; 0 | 0; 0; 35 |

So only the gain in the storm is shown on real boxes. **The 1.8% of failures were not reproduced,** here or in the model, where at most 0.13% failed. These boxes catch up in 3 s, so lending was not tested: a box with clients still lends 125 MB/s, however busy it is.
Nor did we test a suspect from reading: a box's share of the fleet's backlog falls by 40% as six boxes link to it, before they serve anyone.

## The flood's extra wait was the scrub

[A flood seemed to add 66 to 93 ms](floods-that-fill-a-core.md#the-plain-flood). We ran `flood-after-calm.toml` on three boxes of one core, and read it second by second.
In two runs the flood's p99 was 118 to 128 ms, against 113 to 122 in calm, but for one second of 191 or 210. That was the sixth of the run, at both rates.
With the flood put off to the eighth second it had no such second, and a profile showed all five store threads reading and decrypting together, about 85 ms a box, every 10 s. That is the scrub of a small store. The calm had been too short to meet it.
The scrub has since been paced.

Then, still without that pacing, we gave calm and flood 10 s each, and nine tenths of both to one site, whose honest load was that of the busiest at peak. No honest call failed.

| hostile calls for each honest one | 7.7 | 9.5 | 8.6 |
|---|---|---|---|
| p99 in calm, and in the flood, ms | 105, 112 | 106, 110 | 107, 116 |

**So it adds 4 to 9 ms** on this processor. The generator fell short of ten times. A flooded gateway holds each new `open` for 5 ms by design.

The replay with a stolen key added 41 ms in one run, with three boxes on one such core. Calls then took 3 to 5 ms over an `open`, and up to 19 ms more over a `finish`, so the wait is behind admission, where each box commits the first copies.
Nothing was changed for it, and the slower processor's 87 to 106 ms stand.

## What hedges take from the allowance

A probe had found [2.16 charges a wrong try](check-of-promises.md) on full cores, before refunds. We gave five boxes syncs of 250 ms for 10 s, under people who never find their password, so that only copies are refunded.
Before and after the change to hedges, 2,671 and 2,310 copies were charged, and at most 1,154 and 855 at a time. **All were refunded:** the runs ended with 3,755 and 3,806 charges for as many wrong guesses, and 4 s after the fault the excess was as in calm.
A lane must charge before it can know of another, so we left that. The probe itself now held, at 1.014 to 1.032, with 15 boxes on three full cores and the generator up to 1 s late.
