# HTTPS in a crowd

**The problem.** In an earlier measurement with everyone by HTTPS, the busiest site's gateways were full at 770 to 950 µs a try, and p99 was over 2 s.
And a prepared phone gave a silent gateway more than a second.

## What a try costs a gateway

| found in a profile of 608d172, or in the code | what we did |
|---|---|
| SHA-384, in software, took 9% | The gateway prefers the suite with SHA-256, which takes 1%. |
| Every phone made a spare connection, and held both while its person typed | On a good link only a phone that waits for an `open` makes one. `TCP_DEFER_ACCEPT` keeps unused ones in the kernel. |
| Every typo outlasted the timer for a second post, and paid for a second handshake | An acknowledged `finish` is posted once. |
| TCP's acknowledgements, and the end of the handshake, went in packets of their own | They travel with the next message. |
| Waking threads | A thread that runs out of work sleeps for 1 ms, and lets more gather. |

All figures are from `bench/small-boxes` with `workloads/crowded-gateway.toml`, on **a shared machine with a load average of 30 to 120**. Only in the first row
did all versions run at the same time, and so meet the same noise. Runs in which the generator fell seconds behind are left out: there were
several, and both versions failed calls in some. Each cell is µs a try, prepared and cold.

| tries a second; cores a gateway | 608d172 | no rounds | **rounds** | a listener for each thread |
|---|---|---|---|---|
| 1,400; 4, at the same time | 887, 962 | | 701, 759 | 683, 743 |
| the same, with the generator a second behind | 933, 1,329 | | 830, 850 | 867, 939 |
| 880; 4 | 868, 1,077 | 766, 862 | 662, 817 | |
| 1,800; 4, the newer two on a slower machine, and the third under `perf` | 664, 804 | | 649, 621 | 650, 671 |

**So on one machine a try costs about 0.79 of what it did.** On 45, where each packet also crosses a tunnel and the old gateways were overfull, it cost 0.53 to 0.61,
and [p99 fell from over 3 s](figures-of-0.1.0.md#slow-and-dead-machines) to 246 ms prepared and 760 cold. The gateway accepts half as many connections. Loopback shows little of
the saving in packets (12% of all segments, the boxes' included), since the emulated link delays the phone's program and not its kernel.
What is left is mostly glibc's `malloc` (13 to 17%), switching threads, TCP and the key exchange. Another allocator is the next thing to try. One was
[turned down](memory-after-faults.md) for its memory, and our one attempt to time it here was lost in the noise.

A runtime and a listener for each thread saved only 2% for 55 lines. The commit "Give each of a gateway's HTTP threads its own listener and connections" has it.

## Turning phones away

| option | why not, or why |
|---|---|
| a fixed rate of handshakes | It must be tuned for each machine, and misses whatever else takes the CPU. |
| refuse everyone while the threads are behind | One stall of a virtual machine sends its whole backlog 450 ms further, and any flood shuts the door. |
| a hint or a redirect | It comes after the handshake, which is the cost. |
| **reset a share, by lot, that rises while the threads are behind** | A stall adds 4%. At most three quarters are turned away, and never the first 200 a second. |

Only the last was built. With one core a gateway and 1,800 tries a second, prepared p99 was 286 ms and cold 517, and 25 of 23,647 phones were turned away.
608d172 had 3,390 and 558, but its generator fell 1.9 s behind. When other programs starved the gateway, it turned away up to a third. **No clean run
shows a gateway that is crowded by its own phones.** In virtual time a phone that is turned away waits 840 ms cold, and 250 prepared.

**A wrong guess.** From another site a good link is 150 ms away, which the client took for a poor link, where it shakes hands twice. So a crowd would have
doubled as it moved. The client now judges its link by the nearest gateway that it has measured.

**A flood on 45 machines is the miss.** With 45% of 300,000 hostile calls a second in one site, each of its gateways took 73,000 datagrams a second. The gateway used 1.3 cores and the
machine's tunnel and its other work 1.7, so the gateway's threads spent longer waiting for a core than running. The site's phones had a p99 of about 550 ms, and its boxes had a third
or more of their cores idle. We did not try more gateways, or dropping suspects in the kernel.

## Leaving a slow or silent gateway

A timer alone cannot tell a dead gateway from a typo, whose verdict is slow, and a typo that reaches a second site charges the allowance twice. So the gateway
sends the head of its response to a `finish` at once. A browser sees that too. With no head after 1.25 round trips and 30 ms the call also goes to another
site, once. The Rust client opened a TCP connection there at the tap. A false head gains nothing, since the old limit on silence still holds.

A phone that measures 150 ms or more while it prepares compares one gateway of another site, and moves if that is a fifth quicker. So a liar can win only the
phones for which it is second. Rust times a TCP connection. A browser cannot, so it sends one probe to its own gateway, and if that is slow two to the other,
with a handshake. We did not probe by the clock while the person types: each probe by HTTPS is a request, and the acknowledgement finds the same faults.

| [the model](client-timers.md#a-model), p99 in ms | before | now |
|---|---|---|
| good link, cold; with datagrams blocked | 574; 670 | 564; 644 |
| poor link, cold; with datagrams blocked | 1,358; 1,824 | 1,347; 1,803 |
| prepared, on each link | 174; 385 | 174; 384 |
| calls to boxes for a prepared try, good link | 2.00 | 2.01 |

A prepared Rust phone whose site is paused waits at most 550 ms in virtual time, where it used to stay for 1,060 before it even moved. Moving at once, without
first posting on a spare connection that was already there, raised the 670 above to 696.

**The price.** An app's own HTTP stack shows no heads, and keeps the old timers. A proxy that buffers responses makes every `finish` go to two sites. On a poor
link a browser that prepares makes a second handshake.
