# Which box gets a call

Phones used to choose boxes blindly, and knocked at dead and busy ones while others idled. A gateway knows better, but it has three
aims that pull apart: few boxes, since batches save CPU; no queue, since the commit leaves 15 ms; and a quick way round a fault.
Gateways do not talk to each other, so each knows only its own share of a box's load.

## One price

We weighed these on paper, and built only the last.

| option | why not |
|---|---|
| round robin, or the less loaded of two | spreads light traffic over all nine boxes of a site |
| the first box that says it has room | a box says so only once it has a queue, and then all gateways leave it together |
| fewest calls outstanding | a wrong try is outstanding for 500 ms and an `open` for 1, at much the same cost in CPU |
| **a price in milliseconds** | |

Distance, queue, our own recent rate and the box's word all become a wait, so "another site, if need be" is no special case. The rate acts
before a queue exists. The queue, read from pings, covers what the rate cannot see: other gateways, and a slow machine.
[The manual](../crates/gateway/README.md#choosing-a-box) has the numbers. The 4,000 calls a second that fill a box are an estimate, a fifth of what
4 cores take. They have not been tuned on separate machines.

## Silence

A timer on each call would have to outlast a wrong try's 500 ms. A ping needs no commit, so 75 ms of silence is enough. A false alarm costs
only a second copy of some calls. A frozen site would be found box by box, in nine times that, so one late ping has the whole site pinged.

On one shared machine with a load average of about 100: 15 boxes, 10 gateways, 80 ms between sites, 590 tries a second with 60% in site 0,
one run, each fault for 3 s of a 10 s phase. No call failed. The figures are p99 in ms.

| fault in site 0 | everyone | site 0 | the worst other site |
|---|---|---|---|
| none | 120 | 122 | 122 |
| one gateway restarted; killed | 123; 123 | 126; 126 | 122; 124 |
| its boxes killed; cut off; paused | 280; 274; 313 | 284; 299; 337 | 118; 107; 121 |
| boxes and gateways killed; paused; cut off | 362; 448; 503 | 434; 449; 510 | 127; 109; 114 |
| its boxes restarted in turn | 274 | 281 | 128 |

The killed site misses its target of 350, and the restart its 150. Restarting only the box that took the calls gave 117. Restarting seat 0
or 1, which lead logs, gave about 280 in every site, so that wait is in the logs and not in the routing.

## What we had wrong

- **Distance crept up towards slow pings**, so as to follow a change of route. A test in virtual time showed that a box with a standing
  queue then looks idle and merely far. Distance is now the quickest ping of a window.
- **`Full` was taken as a refusal.** A box says it at 10 ms of queue, long before it refuses anyone. It now costs 50 ms, and the gateway
  refuses only while the box does.
- **A restarted box was avoided like one that flaps**, at a higher price than another site. With three boxes in a site, restarts then sent
  calls away from three healthy boxes.
- **A stopping gateway says `NoBox`, and phones took that to another site.** Restarting boxes and gateways gave a p99 of 240 ms. Phones now
  try the site's other gateway first.
- Sites were filled from their first seat, which leads or relays the logs. They are now filled from the last.
