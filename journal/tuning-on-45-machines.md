# Sealed calls on 45 machines: what was tried, and what was kept

**Problem.** Gateways, the common beat and the client's timers had each been chosen on one machine or in a model. Four trade-offs
could be settled only on the real fleet: how many boxes take calls, how long a beat is, whether relays pay, and whether to send each datagram twice.

Everything here ran on one set of virtual machines, which [the runs of sealed calls](runs-of-sealed-calls.md#conditions) describes. Its hosts had other tenants. The same
code gave a p99 at peak of 121 in a quiet minute and 146 in a busy one, so **differences under 20 ms between single runs mean little**. CPU is steadier.
Waits are p99 in the worst 10 s, in ms, and CPU is in µs a try. No run broke a promise. The tables that the runs printed are in [runs/sealed-calls.txt](runs/sealed-calls.txt).

## Few boxes or many, and the beat

One run each, of 12 s at peak, at `2a67bb7`. A gateway *fills* one box to some rate before it uses the next.

| | p50 | p99 | box CPU |
|---|---|---|---|
| **the defaults** (another commit, `962691f`, in a busier minute) | 108 | 130 | 480 |
| each gateway fills a box to 1,000 calls a second | 106 | 121 | 534 |
| the same, and a beat of 6 ms | 103 | 120 | 615 |
| to 400, and a beat of 8 ms | 105 | 126 | 618 |
| to 1,000, sending directly and not through relays | 103 | 125 | 642 |
| the defaults, with two threads for calls in place of four | 112 | 143 | 483 |
| the defaults, with a gateway's rounds of 1 ms (the gateway's CPU fell from 93 to 84) | 112 | 140 | 483 |

We had expected calls that wait for a core on the one or two busy boxes of a site to be what kept p99 from 110. Spreading them gains a few
milliseconds at most, and **no setting came near 110**. A commit is 80 ms of distance, half a beat at the leader, half at the box, and a sync. The rest of
the tail is machines that stall for 10 to 60 ms, which the rehearsal measures with a sleeping thread. The first version, on the same machines, missed 110 too.
It was quicker by 7 ms at the median, and by up to 7 at p99, since it had no gateway and a shorter batch. That is the price of nearly half the CPU.

So we kept the defaults, which are the cheapest. The other choices are settings (`batch_ms`, `relays`), and need no other build.

## One copy of a datagram or two

One run on each link, at `8d24dbe`, with the variants as phases of 20 s.

| | one copy | two copies |
|---|---|---|
| good link, cold | 427 | 294 |
| good link, prepared | 248 | 205 |
| poor link, cold | 1,230 | 739 |
| poor link, prepared | 920 | 431 |
| gateway CPU, cold, good and poor | 90 and 89 | 102 and 110 |
| box CPU, the same | 483 and 492 | 458 and 455 |

The second copy costs a gateway 12 to 21 µs, and a box nothing, since the gateway answers it. It is what meets all four targets. **Datagrams earn their
code:** a cold try takes half as long as by HTTPS, and a fifth of the gateway's CPU.

## What the first runs showed

| seen | cause | now |
|---|---|---|
| A killed site's phones waited 460 ms for as long as it was dead. | Linux refuses at most 1,000 datagrams a second, so most phones heard nothing. | A refused TCP connection moves the datagrams on (`3c9284e`). |
| That changed little: 418 and 458. | The site had eight gateways, and each phone found all eight dead. Our model had two. | A phone leaves after three (`f11f4ac`). It is 313 to 320 for everyone, and about 445 for that site's own phones, which was not traced. |
| Prepared HTTPS took 1,390 ms on the poor link, all of it in the busiest site. | Its five gateways ran short of CPU and of their 20,000 open files. A prepared phone holds two connections for 3 s. | We gave that site eight. [The manual](../docs/architecture.md#the-gateway) says how to size one. |
| Honest calls were refused in a burst while boxes had room, and all gateways of a site that had lost its boxes chose the same distant one. | | Mended in `db37f0a`. A site's boxes killed went from 380 and 454 to 311. |
| Planned restarts took 309, and 22 boxes gone 531. | [Handovers and idle links](short-pauses.md). | 169 and 248. |
| After a majority returned, one leader queued 44 copies of its backlog. | [The same entry](short-pauses.md#the-crowd-after-an-outage). | Bounded. |

## Wrong guesses of ours

- We took 12 failed calls during planned restarts for a fault of the handover. In all three tours they began in the phase's last second, and
  ran into the next phase, which takes the majority away for 30 s.
- We gave the load 40 machines, and thought that enough to find the fleet's limit. They were full at about 225,000 tries a second, with the median box 60% busy.
