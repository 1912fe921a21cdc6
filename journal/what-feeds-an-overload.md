# What feeds an overload

**Problem.** Several runs collapsed after an outage and never came back, but their generator was seconds late, and so was the first suspect. **The fleet did feed its own overload.** Four causes are traced below, and mended.

All figures are single runs on four cores of a machine whose load average was about 100. Three boxes shared one core, three gateways another, and the generator had two. None had a violation. Trust only large differences.

## How we knew

Each second of the report now has the phones' datagrams and connections, and we read the servers' counters beside them. In one run with 0.3.0's phones the generator was at most 9 ms late, and the load had fallen to between 1,400 and 2,300 tries a second. Boxes that had served 3,500 then served 1,100 to 1,400 for four seconds, at full CPU. In the next run they gave 3,300 keys a second while people got 1,500.

## The causes

| cause | evidence | change |
|---|---|---|
| **Long rounds.** A full box took 128 calls at once, and a call crosses about four rounds. | An `open` took 220 ms inside a box whose queue was meant to hold it for 20. Gateways sent 4,000 to 8,000 calls a second to a second box. | A round is bounded to 8 ms. |
| **A standing queue of finishes.** It was served in order until one had waited 200 ms, and a phone hedges at about 110. | With prepared phones, boxes admitted a third to a half more finishes than there were tries. | Newest first behind a call that has waited 50 ms. |
| **Handshakes in a stall.** A call's third stall brought in HTTPS, though every gateway was acknowledging it. | A stall of 4 s drew 7,606 connections from about 3,700 tries. | A gateway that acknowledges a repeat has no answer yet, so HTTPS stays out. |
| **Probes.** A late probe drew two more and a move to another site, twice a second. A resting phone repeated and hedged its probes, and one silent gateway sent it to HTTPS. | An outage drew 20,000 to 47,000 datagrams a second, at 1,000 tries. | Probes back off, a phone follows only a gateway that was quicker, and a resting one asks each once. |

The first two are the boxes', so they hold for apps of 0.3.0 too. The TypeScript library has no datagrams, and already has a budget for retries, so only its probes changed. No change touches what a call concludes.

Boxes that share a core have rounds three times as long as on their own. By arithmetic, 0.3.0 on a whole core had rounds of 20 ms, and four of those exceed a gateway's 75 ms of patience.

## What each change gains

| 4,800 cold tries a second, no vectors, 0.3.0's phones | served | keys that boxes gave | connections a second | served afterwards; its median wait |
|---|---|---|---|---|
| rounds of 128 calls | 1,366 | 1,700 to 2,700 | up to 520 | 1,248; 1,380 ms |
| **rounds of 8 ms** | 1,614 | 1,400 to 1,600 | under 100 | 1,670; 181 ms |

The generator was up to 410 and 112 ms late in those. To leave it room, the next runs had boxes that sleep for 0.9 ms a call, in rounds of 24. That models a slow core of a box's own, and serves about 1,400 tries a second. The generator was at most 23 ms late. The commit "Try slow boxes, short rounds, and four ways to keep copies from a full fleet, by switches" has it.

| 2,600 prepared tries a second, 0.3.0's phones | served |
|---|---|
| before | 1,119 |
| **newest first after 50 ms** | 1,273 |
| and gateways that send no shed `finish` to a full site, and hold no probes while a box is full | 1,312 |

## After an outage

Prepared phones made 900 tries a second at boxes without vectors, and every disk stalled for 4 s.

| boxes; phones | connections | the generator's lag, ms | failed | p99 in the last second, 14 s later |
|---|---|---|---|---|
| before, twice | 7,606; 7,597 | 457; 521 | 0; at least 4 | 186; **3,610 and rising** |
| short rounds and newest first; 0.3.0's | 6,988 | 704 | 243 | 173 |
| the same; new | 0 | 11 | 310 | 105 |
| **and short waits for finishes;** 0.3.0's | 5,422 | 273 | 20 | 186 |
| **the same; new** | 0 | 11 | 0 | 182 |

**Short rounds first made more tries end `unknown`.** Boxes now refused the excess of finishes promptly, gateways told those to wait for up to 5 s like any `open`, and their deadlines passed. A refused `finish` now waits 500 ms at most.

With everything, the p99 was within twice its calm figure from 6 s after the stall, but for one second at 291 ms. The backlog alone needed 3.2 s. Phones of 0.3.0 took 11 s, under a generator that their handshakes made late.

Other runs with the new phones:

- **A pause of the majority for 4 s:** calm after 6 s, with a backlog of 5.4. One try failed.
- **4,500 tries a second, where about 1,400 hold the p99:** 1,946 served, which is 94% of the best three seconds. Calm came 9 s after the end, since a refused phone tries for 10. Nobody came back after failing.
- **Two sites die, and the other three share a core** that serves about 1,300 of the 1,450 offered: 1,150 to 1,520 served in each of the ten seconds after the first, and 840 to 1,160 in the last three, when the generator was up to 600 ms late.
- **`calm-after-flooded-loss.toml`** at 0.06 of its rates, on five boxes with one core: none failed.

## What failed

- **Deferring a `finish` whose pass is new to its gateway,** since hedges look like that. So do the calls of phones that moved while typing. Over 2,000 tries ended `unknown`, where about 290 had, though two other switches were on as well.
- **Five boxes on one core** as a model. They wait for each other's time slices, and short rounds made that worse: 444 served against 804, in a run that also lost a third of the core to other work.
- **Rounds of four calls** in the sleeping model had few copies, but cost a third of its capacity. A batch stays at eight or more.
- **We took the generator for short of CPU.** It was 1 to 2 s late for seconds on end with only one of its two cores busy. With each thread pinned, that was not seen again.

## What is left

- A phone still sends its `finish` to a further site each second of a stall, and each box pays for it. Staying with the third site would bound that, but lets three liars hold a call for longer.
- Boxes drop no dead work: a call whose phone has been answered elsewhere is served all the same. Nothing waits in a queue for over 200 ms, so that work is copies, and not expired calls.
- Prepared phones all tap 3 s after their `open`, so an overloaded fleet swings between opens and finishes every 6 s. People would not be so regular.
- People who fail and come again look new. They share the wait with newcomers until the backlog is served. `backlog_s` in the report estimates that, too high if people give up.
- The generator is hardly cheaper. Its profile in an overload is flat, and follows the number of datagrams.

## An independent review

- **Broken, and mended:** [slow commits hid a network that drops answers](bugs/slow-commits-hid-dropped-answers.md). We tried three links and commits of 90 ms to 2.5 s, in virtual time.
- **Newest first has a price.** In a model of one queue at 75% of its limit, a stall of 100 ms now ends in about 100 refusals, and had none. At 50% it takes a stall of 150 ms. [That is mended.](bugs/a-stall-ends-in-refusals.md) With arrivals in random order, six kinds of flood leave people the same share as before.
- **The expected failure that went from 100 owners a second to 90 was wrong at 100.** The harness made them the newest in each millisecond, and 98 were served even before. At 90, either queue serves about 50, and with arrivals in random order 8. The issue is as open as it was.
- **By reading only:** the work that times a round depends on a password only after its commit. A slow vault thread can shrink batches to 8, and they grow back in 120 full rounds.

No overload was run on real processes.
