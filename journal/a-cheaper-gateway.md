# A cheaper gateway

**Problem.** A try cost a gateway 95 µs by datagram and 330 by HTTPS. The aims were 50 and 220, and the rooflines about 33 and 120. **Both aims are missed.**

All figures are from a machine with a load average of 30 to 80, three runs each, in turn. One gateway on one core took 3,300 tries a second from lean phones, for three real boxes 80 ms apart.

| each change alone | µs a try | median |
|---|---|---|
| before | 111, 102, 118 | 111 |
| rounds of 1.5 ms, in place of 0.5 | 86, 85, 93 | 86 |
| no assistant on one core, and the pump takes more itself | 98, 121, 108 | 108, which is within the noise |
| both copies of an answer in one system call, by segmentation offload | 95, 111, 95 | 95 |
| all three | 85, 90, 74 | 85 |
| before, with real phones | 118, 105, 125 | 118 |
| all three, with real phones | 91, 86, 84 | 86 |

## How long a round

`examples/load.rs` shows the gateway's own wait. It has four sockets and nine boxes, and sends both copies at once.

| | µs a try | median wait, ms |
|---|---|---|
| before | 145, 157, 149 | 2.5 to 2.7 |
| the other two changes | 137, 141, 133 | 2.5 to 2.6 |
| **and rounds of 1 ms** | 130, 129, 119 | 4.4 to 4.6 |

A try passes four times, so rounds of 1.5 ms would add 4 ms, where calm waits may grow by 3. **We took 1 ms,** and so less than the first table shows.
[An earlier entry](gateway-threads.md) judged the same 2 ms not worth 10 µs. What has changed is that boxes now gain from batches: with rounds of 1.5 ms they took 267, 295 and 262 µs, against 302, 292 and 332.

## What stands between this and the roofline

A profile of 90 µs, with all three changes:

| | µs | |
|---|---|---|
| sending five datagrams | 30 | On loopback that includes the phone's side. Three are needed. The other two answer second copies, which cover for a lost reply, so we kept them. |
| writing to boxes, and waking them | 10 | Only longer rounds help. |
| reading six datagrams, and the links | 9 | |
| sleeping, waking and other kernel work | 6 | |
| allocating and copying | 11 | Most is the policy's: a call's pieces, its callers and its cached answer. It was not changed. |
| cache misses in the tables of passes and sources | 4 | |
| MACs | 3 | |
| the rest of the policy and the pump | 17 | No function has 2 µs. |

`sendmmsg` was not built. A prototype gained nothing by it alone, and the library that sets a reply's source address does not offer it.

## HTTPS

These changes gain it 3 to 5%: 317, 263 and 348 µs against 328, 276 and 359, with both builds at once on one core, at 790 tries a second each.
Half of a profile is the program's own, of which X25519 alone is a quarter; a third is the kernel's, and an eighth allocating and copying. Each try has a new connection, so the rest needs fewer handshakes, which is up to the phone.
Rounds of 2 ms for the HTTP threads were tried, but the generator fell behind in those runs, so they say nothing.

## A wrong guess

We took segmentation to be invisible to every receiver. A socket that asks for joined datagrams gets both answers as one, and `examples/load.rs` had asked without knowing. It lost every try. No client library asks.
