# The cliff

**Problem.** Five boxes and five gateways of one core each served 7,900 tries a second when 8,000 were offered, and 6,200 to 7,600 when 12,000 were. The median wait rose to seconds, and a gateway's CPU for a try from 190 µs to between 510 and 800.

## Cause

A full box served its queue in order, and refused after 200 ms. So every call waited nearly 200 ms, which is longer than all of a phone's timers:

| after | a phone, or its gateway |
|---|---|
| 25 ms | sends its second copy |
| 30 ms with no word | also connects by HTTPS, with a TLS handshake |
| 100 ms | sends the call to a second site |
| a refusal | The gateway tries up to five more boxes. The phone returns after 0.1 s, and nine more times in 10 s. |

In one traced run of the old design, 600,000 answers came with 1.6 million copies, 670,000 opens that boxes shed, and 370,000 TCP connections. Each of those is work that serves nobody. Once a gateway is late, its phones all turn to HTTPS, which makes it later.

## Design

1. **No standing queue.** A rank that has had to refuse serves its newest call first, and refuses after 20 ms.
2. **Refuse at the gateway.** A congestion window sends boxes a quarter more than they serve. A shed `open` goes to a second box only if that has room.
3. **A gateway watches its own lag,** by the kernel's timestamps, and refuses opens from the front of its backlog. [Our first way failed](bugs/refusals-took-all-of-a-gateway.md).
4. **Say for how long.** A phone then makes three or four attempts in 10 s, not ten.
5. **Those who return say so,** and get the room that new people leave. A gateway cannot know that of a call which another refused.
6. **Only new opens leave a crowded site,** and an `open` that will be slow is acknowledged. At first all calls left whenever a box said `full`. Two in five then crossed between sites that were equally busy, and were late enough to be hedged.

The libraries of 0.1.0 reject a reply with a byte more. A new version of the packet would have cut new apps off from old gateways. So a phone asks for the wait by the first two bytes of its call id.
An old phone draws those once in 65,536 calls, and then takes that call's refusals for silence.

A probe could have told the wait more cheaply than a call. But phones also probe while the person types, and to find the nearest site, and a refusal would mislead both.

## Figures

**The targets are not met.** They were 95% of the best rate at up to three times the limit, a median under 300 ms at 1.4 times, and calm two seconds afterwards.
Each row is one run of `workloads/surge.toml` with lean phones, and none had a violation. The parts of the design were not measured apart. In parentheses is the median wait in ms, or a dash if most failed.

| tries served a second | the limit | 1.4 times | 3 times | 2 to 6 s after, median |
|---|---|---|---|---|
| **A quiet AMD EPYC.** Three boxes of one core, before | 5,535 (99) | 6,504 (172) | 2,067 (-) † | 10,900 † |
| the first version, without point 6 | 5,516 (109) | 6,740 (334) | 4,279 (-) † | 7,290 † |
| Three gateways on one core, before | 9,738 (112) | 8,227 (3,310) | 3,619 (-) † | 9,930 † |
| the first version | 3,435 (-) | 0 † | 0 † | 12,200 † |
| **Four cores of a busy machine, as it is now.** Five boxes on one core, without vectors | 1,392 (109) | 1,631 (734) | 1,444 (-) | 490 |
| One gateway with a fifth of a core, in one site | 1,518 (72) | 1,936 (85) | 1,362 (-) | 84 |

† The generator was a second or more behind, so the row shows little of the fleet. It falls over the same cliff, once its phones turn to HTTPS.

With five boxes on one core, finishes were still shed and sent again, and most calls crossed between sites. [A review](starving-people.md) found one cause, and has later figures.

By arithmetic, 95% is out of reach where gateways are the narrow part. At three times the limit two people are refused for each who is served, about three times each. A refusal would have to cost a hundredth of a try, and one datagram costs more.
