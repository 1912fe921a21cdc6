# When the answer is late, or the whole site is

**The problem.** With [hedges](hedges.md), the busiest site's death gave a p99 of 424 ms in one run and 634 in the next, against a target of 450. And in a flood that
site's phones waited 550 ms, while other sites served theirs in 250.

## A try that is under way when its site dies

Our model had missed these, since its ten seconds began with the fault. A test that kills the site 40 ms after the tap shows them. The gateway has acknowledged, so no hedge
is due. The phone repeats the call when the answer is late, hears nothing for another round trip, and only then hedges. That makes 597 ms with a commit of 95, and 660 on real machines.

A try spends about 120 ms inside its site, and 45% of people are there. So 0.55% of a window's tries are caught, and more if the site's leader dies before its gateways do, as it may
when their clocks differ. Another 100 ms makes it 1%, and the figure jumps from one group of tries to the other.

| option | such a try waits, in virtual time | |
|---|---|---|
| as it was | 597 | |
| **hedge when the answer is overdue:** 1.25 round trips and 140 ms | 477 | chosen, `5599c8b` |
| hedge soon enough for 450 on real machines | | By arithmetic that is at 180 ms, before the median answer in calm. It would double the boxes' `finish` calls. |
| a probe halfway through the commit | | Not built. It adds a tenth to the datagrams, and learns nothing if the boxes die first. |
| a TCP connection, which a kill resets | | Not built. It costs a gateway more than the try does. |

**So those tries still miss 450,** and the target holds only while they are under 1%. The hedge goes to another site alone, once for a call. A write gets 80 ms longer, since its log may be led elsewhere.
It also takes away what a liar gained by acknowledging: with no distance it holds a call for 210 ms, where a silent gateway held it for 250 before any hedges, and the liar then for 330.

**The price.** Every typo is hedged, but only after its lane holds it. `verification/audit/hedges.py` counted 1.012 charges for a wrong try in calm, against a budget of 1.05.
A fleet whose commits take over 210 ms gets second copies sooner than it did. At twice the limit, three small boxes on one busy machine served 2,654 and 2,847 tries a second,
against 2,761 and 2,921 in turn with them, and about an eighth more calls failed. One call also failed in the step before, in one of the two runs.

By HTTPS a kill resets the connection, so the Rust client still waits there as it did. TypeScript has no other way, and hedges an overdue `finish` too. That costs a handshake for each typo.

## A crowded site

Two rules kept phones there. A gateway that replied late still beat another site. And lateness was measured from the site's own round trip, so a site that was crowded from the
start only seemed far. Now the first other gateway to reply wins. And a phone that has measured 150 ms or more probes another site once, and moves if that is a fifth quicker.

These are a **model's** p99 in ms, for prepared phones (`tests/virtual_time/onset.rs`). It delays what the site sends, and has no real queue.

| the busiest site's gateways | before | a late gateway loses | and one probe elsewhere |
|---|---|---|---|
| are calm; the same on a poor link | 203; 418 | 203; 418 | 203; 421 |
| are all 150 ms late, and lose 15% | 497 | 497 | 379 |
| reply up to 150 ms late, at random | 313 | 307 | 311 |
| reply up to 300 ms late | 415 | 362 | 374 |
| one acknowledges and drops | 745 | 504 | 504 |

The second column has the overdue hedge too, which is what helps in the last row. Cold tries in calm stay at 281 and 709.

## On 45 machines

Three runs of `ea26539`, which also has [the gateway's changes for a flood](a-starved-gateway.md), so the flood's gain belongs to both. The earlier runs were on other machines, about 10 ms slower in calm.
Every history passed its check, and no honest call failed. [All that they printed](runs/the-tail-again.txt) is kept.

| p99 in the worst 10 s, ms | earlier | now |
|---|---|---|
| the site killed | 424, 634 | 412, 416, 419 |
| its own phones | 650 | 499, 501, 502 |
| everyone, in the second before the kill | about 665 | 512, 516, 520 |
| the flood | 506, 513 | 275, 331, 353 |
| the flood, and the site killed | 537, 591 | 461, 451, 463 |
| a site cut off, cold, with no distance | 530 to 549 | 399 |
| a slow leader, in the worst *other* site | 221, 223 | 336, 333, 339 |

- **The first row is not the hedge's doing.** In these runs the tries that were caught stayed under 1%, as they had in the run that gave 424. The next two rows show what a bad run would now give. That the clocks
  tipped the run of 634 is a guess: we did not record their offsets.
- **The last row is a price that the model did not show.** While the leader is slow its site's tries go to another lane, and take 290 ms. So each is overdue and hedged, in vain: 13,000 more calls a second, and a tenth or more of the boxes' CPU.
  Why other sites' phones then wait longer we did not trace. Everyone's p99 is as it was. A phone could be told in the acknowledgement how long commits take there, but a liar would then name its own time.
- **The flood follows the hosts.** They withheld 0.4, 0.8 and 1.4 cores from the site's five gateways in the three runs, and those held back 5%, 30% and 38% of probes. The third misses calm + 130 by 9 ms.
- **Cold tries.** On the good link the first pair of runs gave 301 for `608d172` and 322 now, with half as many cores again withheld in the second. So we ran one more pair, in the other order: 299 and 300. The poor link gave 744 for both.
- **Boxes spent 4 to 8% more** for a cold try than `608d172` on the same machines, in all three pairs. Hedged typos add 2% to the calls on the good link, and 5% on the poor one. We did not trace the rest, and much else has changed in a box.
  This time both boxes had link-time optimisation, which `608d172`'s release lacked. That may be why [earlier runs](a-quarter-less-cpu.md) showed a gain.

`608d172` did not repeat slow.toml and crowded.toml on these machines. Of tour.toml we ran four phases of eighteen, and its flood stood in for flood.toml. tokenless.toml ran on one machine, for which it is sized:
no recovery failed, and the worst p99 was 112 ms against 102 with no flood.

## Probes in a browser

A browser now probes its gateway once a second while the person types. That is half the Rust client's rate, since each probe is a request. Its cost to a gateway was not measured.

- **Node does not probe.** By HTTP/1.1 a tap that meets a probe needs a new connection, which is two more round trips for 7% of tries on a good link. We turned on undici's HTTP/2,
  and it crashed the process in the script of cases. The Rust client does not probe by HTTPS for the same reason.
- **A bug that the new test found.** The client kept one round trip for all gateways. After a move to another site every reply there seemed late, so it moved back. It now keeps one for each.

## Tuned numbers

We changed each in turn, and ran the client's 94 tests in virtual time. Seven went.

| | |
|---|---|
| three backoffs, for dead gateways, refusals and a box that lags | now one, from 100 to 800 ms. Four numbers went. |
| three shortest waits of 100 ms, for a hedge, a handshake and a second connection | now one. Two went. |
| no second post after two stalls | gone |
| the late probe, the wait before silence is told, the least round trip for a second post, the four probes on one connection, two free refusals, three dead gateways, the five stalls | Each fails a test when taken out. |
| the third connection | No test misses it, but it took [the model's cold poor link](client-timers.md#a-model) from 1,920 ms to 1,358. |
| a shorter stall for datagrams than for HTTPS | No test misses it, but a liar could then hold an `open` for 600 ms. |

The Rust client gained none, since the new rules use numbers that it had. TypeScript gained three.
