# Getting away from a slow gateway or a dead site

**The problem.** A phone picked one gateway blind, and heard nothing from it until the commit was done. So it could not tell silence from work, and gave
the gateway two round trips and 330 ms. On 45 machines, with prepared phones on a good link, p99 in the worst 10 s was 204 ms in calm, 570 with one slow gateway,
and 776 and 792 with the busiest site paused and killed (one run of 608d172).

That p99 is set by the fault's first seconds. The phones that prepared in the 3 s before it are 13% of a 10 s window if their site fails, and 2.7% if one
gateway of its five does. So a call must get away quickly, and for one gateway it also pays to find out before the tap.

**The choice** has two parts.

- A gateway acknowledges a datagram at once. After 1.25 round trips and 30 ms of silence, and at least 100 ms, the phone sends the call to a neighbour and to
  another site, and takes the first answer. It does so once for a call. Later, or with no round trip measured, it sends probes instead.
- While the person types, `stand_by` probes the current gateway, at first once a second and now twice. Only if the reply is late does it probe a neighbour and another site, and move to the first that replies.

## A model

**These figures are a model's.** The real state machine runs in virtual time (`tests/virtual_time/onset.rs`), 6,000 phones a cell, with taps spread over the
10 s after the fault begins. Each site has five gateways, and 45% of people use the one that fails. It has no queues and no elections.

| p99 in ms, prepared, good link | before | acknowledgements and a hedge | and probes while typing |
|---|---|---|---|
| calm | 203 | 203 | 203 |
| one gateway 150 ms late, losing 15% | 495 | 309 | 218 |
| one gateway silent | 742 | 307 | 218 |
| one gateway acknowledges and drops | 757 | 745 | 745 |
| the site paused, or killed in silence | 757 | 401 | 393 |
| the site killed, and its hosts say so | 490 | 401 | 392 |
| datagrams in and out for a try, in calm | 12 | 12 | 16 |
| calls to boxes for a try, in calm | 2.00 | 2.00 | 2.00 |

The columns are a7be798, 8ccd1c4 and 87581f2. Probes change nothing for a cold try:

| p99 in ms, cold, before and after | good link | poor link |
|---|---|---|
| calm | 281; 281 | 711; 709 |
| one slow gateway | 868; 440 | 1,282; 988 |
| the site paused | 690; 690 | 1,341; 1,342 |

## On a real fleet

One run of the old code and one of the new, side by side, at 600 tries a second with 5 boxes and 25 gateways. The machine's load average was over 100 and the generator
fell seconds behind, so **they say nothing about waits.** No answer was wrong. In calm, a try cost boxes 1,608 µs before and 1,627 after, and gateways 1,145 and 1,262.
At that rate much of it is the cost of idling, so the gateways' true rise is more than that 10%. Charges for each wrong guess were 1.09 and 1.13, counting holds
that were not yet tallied.

## On 45 machines

At peak, with prepared phones on a real good link. One run each, on the same machines; [docs/performance.md](figures-of-0.1.0.md#slow-and-dead-machines) has a later one.

| p99 in the worst 10 s, ms | calm | a slow gateway | the site paused | killed | gateway µs a try, in calm |
|---|---|---|---|---|---|
| `608d172` | 227 | 522 | 825 | 830 | 175 |
| hedges, and a probe each second for 30 s | 219 | 332 | 443 | 450 | 189 |
| `2d663af`: two probes a second for 15 s, and the race below mended | 214 | 228 | 424 | 424 | 209 |

The model had promised 218 for the slow gateway, and the first real run gave 332. The gateway's late reply raced its neighbour's, and when it came first the phone stayed.
We mended that and doubled the probes in one step, so we cannot say which did more. Their price is a fifth of the gateways' CPU.
A later run had 634 for the killed site. In both, p99 was about 665 ms for the tries that began in the second before the kill, and those are near 1% of the window.
An independent audit, on one machine, counted 0.998 to 1.010 charges for each wrong try.

## The budgets

- **Typos.** A wrong password is slow, but it is acknowledged, so it is not hedged. It still went to a second site after two round trips and 330 ms, and [now goes sooner](late-answers.md).
  By then a box there sees the lane hold it, and does not place it again. Only copies that race each other are charged twice.
- **A liar.** An acknowledgement never postpones that last resort. A phone leaves a gateway only for being late, so quick replies win a liar no phones.
  It gets its own share, and a quarter of a failed neighbour's. With no distance it held a call for 80 ms longer than a silent gateway used to, until [overdue answers were hedged](late-answers.md).
- **Floods and reflection.** Only a call that was let in is acknowledged, and a datagram must be as long as its answer and acknowledgement together.
  It does earn two datagrams for one. A busy box causes no hedge, since the gateway acknowledges. A gateway whose own queue is over about 50 ms does, once for a call.

## What went, and what was not built

The acknowledgement of the second copy replaces the probe that followed every first call after 25 ms. One timer for the hedge replaces two ways of
sending a probe to another site. The gateway counts copies, and no longer times them. The probes while typing add two numbers.

These were ruled out by arithmetic, and not measured:

- Hedging to a neighbour first and to another site later takes about 480 ms for a dead site. Another site alone takes 360 for a slow gateway.
- Sending the second copy to a neighbour needs no timer, but doubles the boxes' work on `finish`.
- Probing three gateways in each round triples the probes, and the one that lies wins them all.

## Wrong guesses

- A gateway that said that nothing listens was *slower* to leave than a silent one, 484 ms against 401. Its neighbour had no measured round trip, and was
  taken to be as far as another site. Round trips now count for the whole site.
- Acknowledgements made a test of a cut-off fleet fail, with one call too many. Round trips to other sites had been timed from a late `Working`, and so were far too long.
  True ones made each visit shorter. A call that comes back to the nearest site now waits there as long as elsewhere.
- All phones of one gateway had the same neighbour next, which would have doubled its load. They now spread over the site.
