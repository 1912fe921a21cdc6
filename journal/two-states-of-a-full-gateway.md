# Two states of a full gateway, and what phones' timers can save

**Problem.** At three times its limit a gateway [serves 14 to 44% of its best](refusing-in-the-driver.md#deleted), against a target of 90%. In [the storm](the-target-a-fourth-time.md) phones multiplied their traffic, and calm came 17 s after an outage whose backlog was 7.
**All three stand, and nothing was changed.** One option [is worth a second look](#the-options-in-the-gateway).

**The machine was poor for this.** It had eight cores of a shared Xeon, whose host withheld up to 55% of them. The same calm load cost a gateway from 22 to 97 µs a try, from one run to the next. Trust counts, and only large differences in rates. No run had a violation.
*Lag* is how late the generator began calls, at p99.

The switches are in the three commits that begin with "Try other timers in phones and other limits in gateways, by switches".

## The floor of a refusal

A loop in C on loopback, in batches of 32:

| | µs |
|---|---|
| reading a header, with its address and time | 0.75 |
| reading nothing of a datagram, to discard it | 0.5 |
| sending a refusal, with its delivery | 2.9 |
| the kernel's receiving side, for a datagram that it drops at a full socket; by a profile | 0.75 |

With a try at `c` and a refusal at `r`, `(c - 3r) / (c - r)` is left. At its best a try cost 25 µs here.

- Two reads and a send are 4.4 µs, which leaves **57%.** In a full gateway a refused person cost about 7, by subtraction. Its profile had 35% in sending, 17% in reading and 8% in SHA-256.
- **Even silence misses the target.** An `open` is two datagrams, and to drop those leaves 87%. That counts no driver, and no copy that the silent phone then sends.

## The two states

A real-time process took three quarters of one gateway's core, in slices under half a millisecond. The best step of any run served 7,900 tries a second. Then cold phones with no link delay offered 20,000 to 24,000.

| runs whose calm tries cost at most 36 µs, of all variants that leave handshakes as they are | served a second | the HTTP thread's share of the gateway | phones' connections a second | lag, ms |
|---|---|---|---|---|
| the good state | 4,600 to 7,100 | under a tenth | 800 to 3,600 | 14 to 131 |
| the bad state | 800 to 2,600 | a third to a half | 14,000 to 21,000 | 480 to 1,500 |

That is the likely reason why a slowed core did worse than the formula. Once refusals are 25 ms late, each phone sends its `open` again, and at 100 ms it begins TLS. The pace for connections still allows 200 a second and one for eight calls, and each costs as much as ten tries.
So the pump has half the time for twice the datagrams, and never catches up. The generator's own connections make it late too, and we could not part the two.

A socket of 4 MB holds about 100 ms of that load. On a whole core it would hold a quarter of the time, but `install-gateway` allows 16 MB.

## The options in the gateway

**Fewer handshakes while refusals are late.** While people's opens have waited over 25 ms, the gateway takes 20 connections a second. Unlike [the lower priority](refusing-in-the-driver.md#a-review-of-the-lower-priority), it should not act in a flood of junk.
These ran by turns at 20,000 a second, which was three to six times what the slow host then allowed.

| | as it is | with fewer handshakes |
|---|---|---|
| served a second | 945; 379; 546; 839; 421; 282 | 1,380; 3,922; 3,339; 901; 746; 1,830 |
| µs a try just before, which shows the host's speed | 37; 45; 38; 43; 65; 76 | 44; 37; 44; 53; 58; 49 |
| lag, ms | 690 to 4,300 | 6 to 650 |
| the HTTP thread's share | 42 to 50% | 0 to 18% |
| of 60 other TLS handshakes, those done within 1 s; last three pairs | 28; 30; 27 | 34; 27; 59 |

It served more in all six pairs, and stayed in the good state twice. Three earlier runs, with 7 to 37% withheld, served 448 to 840, beside 106 and 338 as it is, and 4,780 on a quiet host.
**We did not take it.** Every run of the old code in the table had a late generator. And the new one has met no flood, no mobile link, no whole core and no phone of 0.3.0. It is about 20 lines, in "Try fewer handshakes while a gateway's refusals are late".

| the others | served a second | |
|---|---|---|
| acknowledge each served `open` while refusing, so that its phone neither copies nor connects | 5,688 and 7,054 on a quiet host; 147, 479, 2,396, 1,116, 591 on a slow one | It costs a send for each try. On a mobile link it comes too late to spare anything. |
| that, and fewer handshakes | 5,703 on a quiet host; 214 to 1,336 in seven runs on a slow one | On the slow host it was worse than fewer handshakes alone, in three rounds of three. |
| fewer handshakes, and a pause after every eighth reset | 1,071; with acknowledgements, 854 | 1,522 without the pause. |
| cut the socket to what was read in 15 ms, so that the kernel drops the rest | 3,155 of 16,600 with both of the first two, and a lag of 11; 204 alone, on a slow host | The dropped phones shake hands, and the HTTP thread had a third again. |
| refuse at most 4 batches for each one served, in place of 24 | 1,120, on a slow host | The same: 26,000 connections a second. |
| refuse after 3 ms in place of 6, and acknowledge | 802, on a slow host | |
| read the spare inbox a tenth as often | 2,248, against 2,614 | |
| phones connect after 100 ms in place of 30 | 779; 4,602 | Their handshake is due at 100 ms either way. |

**A wrong guess.** After three good runs of three, we took the acknowledgement for the cure. Those had had the quickest host.

## What phones' timers can save

**They cannot raise the storm's limit.** We ran its mix on the world map with two sites down, and three boxes on one core. With a lag of at most 13 ms, boxes answered 2.0 to 2.3 calls for each that people had served, from below their limit to 1.4 times it. A try needs two.
So the boxes do little twice. The rest falls on gateways: 2.4 to 4.9 copies and 0.9 probes for each call offered. The low end of that is already there with no overload.

Each saving has a price. This is the real state machine in virtual time, with 1,000 cold phones of one site for each cell. It is in "Count what a cold phone sends, in virtual time".

| p99 in ms (packets, connections) | case | as it is | changed |
|---|---|---|---|
| connect after 100 ms | calm, good link | 253 (7.0, 1.0) | 256 (7.0, **0.0**) |
| | calm, datagrams blocked | 634 | **665** |
| | the site is killed, no link | 291 (20.0, 4.0) | **360** (20.0, 4.0) |
| give datagrams 300 ms at another site before connecting there | killed, no link | 291 (20.0, 4.0) | 291 (20.0, **3.0**) |
| | killed, datagrams blocked | 1,296 | **1,584** |
| do not probe every site after 100 ms of silence | killed, no link | 291 (20.0, 4.0) | 291 (**17.0**, 4.0) |
| repeat an acknowledged call later, and more slowly at a busy site | a verdict takes 1 s, no link | 1,052 (8.0) | 1,052 (**6.0**) |

- Three of a dead site's four connections go to its own machines, and cost the live fleet nothing.
- Probing every site finds the nearest one on the world map. This model's sites are equally far, so it cannot show that price.
- Slower repeats, with no handshake for a call that has met an overload, cut the real fleet's copies from 2.5 to 1.7 for each forwarded call. That is one pair, and the new phones were served less, on a slower host. They also fail `a_site_that_dies_with_the_call_is_left_soon_after_its_answer_was_due`.

## Calm after an outage

Two of three boxes paused for 4 s, under prepared phones. All three shared a core, and in the first run so did the gateways.

| | answers a second while it drains | calm after, s | backlog, s | failed after it |
|---|---|---|---|---|
| 3,500 recoveries a second | 7,000 to 12,000 | 19 | 7.0 | 12.5% |
| 3,000 | 12,500 to 14,000 | 5 | 4.7 | 0 |
| 3,000, and each phone is told its own wait, from a tenth of the gate's to all of it | 7,700 to 12,900 | 10 | 4.8 | 0.7% |

**The boxes' core was full throughout each drain,** but for the first second, in which little was served. So we found no idle time for a better back-off to fill, and calm followed the host's speed.
`backlog_s` divides by the best three seconds of the run, which were 5,900 tries a second in the first row. The drain's first ten averaged 3,700, which is no more than was offered.
Three more pairs ran side by side, with and without the spread waits. They did not differ, but their generators were 0.3 to 10 s late.

In the first two seconds of a drain, gateways sent up to 25,000 calls a second to a second box, and phones began 2,300 to 5,400 connections a second. We did not try a smaller budget for those retries.

## Filling a box further

`FILL_PER_S` at 160 in place of 80, with one gateway and three boxes. Both fleets ran at once on the same cores, six times.

| | 80 | 160 |
|---|---|---|
| boxes' µs a try, at 2,800 a second | 382; 362; 383; 377; 352; 399 | 375; 337; 352; 357; 342; 362 |
| the same at 6,600, in the three pairs that served it | 252; 272; 253 | 240; 250; 236 |
| p99 in the one pair with a lag under 25 ms, at both rates | 80; 105 | 95; 126 |

It saves the boxes 2 to 9%, and that one pair waited a fifth longer. Each gateway of a site has that allowance, so more gateways would overfill sooner. A box over 75% of its load gets no allowance either way, so a storm gains nothing. It stays at 80.
