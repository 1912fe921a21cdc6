# A starved gateway

**Problem.** In [crowded.toml](../workloads/crowded.toml)'s flood on 45 machines, p99 was 513 ms against a target of about 345. The busiest site's gateways had run out
of cores, and the network's tunnels took 1.7 of their 4 in proportion to the packets. [performance.md](figures-of-0.1.0.md#slow-and-dead-machines) has the runs on 45 machines since.

## What we found

[`starved.toml`](../workloads/starved-gateway.toml) gives one gateway its share of that flood, on one machine. With cores to spare it took 1.0 to 1.2 of them. No one part stood out:
sending datagrams was 20%, reading them 8%, checking MACs 8%, and the HTTP threads about 40%.

- **Refusals were cheap already.** At most 1,000 a second are sent, under 1% of the packets. The 45,000 hostile datagrams that come in cannot be helped.
- **A fifth of the flood reached the boxes,** since the first two passes on a port look like a phone's. Each cost a frame of 1.6 kB, an answer, and often a `finish` too.
- **Honest phones made it worse.** Each opened a TCP connection after 30 ms, and shook hands once its datagram was late. A starved gateway met 3,600 connections a second, where the attackers made about 720.
- **Phones left too late.** They left only a gateway that was 50 to 100 ms behind, so that is where its queue settled.

## The choice

1. While suspects are being refused, an `open` from a new port waits 5 to 10 ms, and is refused if its port has shown a third pass by then. A `finish` never waits.
2. A phone that is only preparing gives its datagrams 300 ms before it opens TCP.
3. When more than half of all boxes' pings are over 10 ms late, the delay is the gateway's own. It then answers datagram probes 150 ms late, so prepared phones take their `finish` elsewhere.
   Pings also see a queue in a tunnel, which no measure inside the process would.

| a second, with two cores; one run each | before | after |
|---|---|---|
| calls forwarded, of which about 5,700 are honest | 12,670 | 7,900 |
| the boxes' CPU for each honest try, µs | 576 | 496 |
| the gateway's cores | 1.18 | 0.92, and 1.0 in a second run |

A third run of the old code took only 0.91, on one core. So **the gateway's own CPU fell little, if at all.** The gain is in packets, in the boxes' work, and in who waits.

Then the gateway shared one core with a busy loop at nice -5, which left it about 0.6. All phones were in its site. One run each, at a load average of 17 to 30:

| p99 in the flood, ms | the clients as they were | with [the clients that leave a crowded site](hedges.md) |
|---|---|---|
| the gateway as it was | 585 | 570, with 2 |
| 1, 2 and 3, with no memory of the strain | 505 | |
| **1, 2 and 3** | 541 | **315** |

Neither side helps much alone. The memory of the strain raised the share of late probes from 49 to 87%, and we have no run that shows it to shorten the wait.

**Three more pairs, at a load average of 77 to 118, show no gain:** 542, 385 and 2,120 before, and 420, 407 and 633 after. The generator sent only a quarter to a half of the flood.
They do show the price. When everything on a machine is starved, phones move even in calm, and gain nothing: the median went from about 187 ms to 260, and p99 from about 300 to 366, 436 and 901.
Holding opens costs a cold try about 10 ms in a flood: 133, 145 and 134 ms against 125, 123 and 118, under `attacks.toml`.

On 45 machines, the first run with these changes and the clients' gave **275 ms** in the flood, and 461 with the site killed too. [The next two](late-answers.md#on-45-machines) gave 331 and 353 in the flood. The boxes took 985 µs a try, where they had taken 1,270 to 1,410.
Those were other machines than before.

## Not built

| option | why not |
|---|---|
| one pass to a port, not two | By arithmetic, a load machine's reuse of ports would then make 2% of honest phones suspects. |
| ignore or refuse probes | Phones also probe before a retry, so an attacker who strained all gateways would stop those for good. |
| no second acknowledgement of a `finish` | It is 2% of the packets, and a lost first one would then cause a hedge. |
| no MAC for a crowded port's datagrams | It saves under 0.1 core, and needs the lock before the check. |

**Holding opens fits the attacker that we wrote,** as [the rule that it extends](gateway-floods.md) does. One who uses a port only twice in 10 ms gets past it.

## A defect of the flood

Our attacker cannot read a chunked response, which is what an admitted `finish` gets by HTTP/1.1. It then loses its connection, so it makes about 720 handshakes a second at this gateway where one request in ten would be 270.
Each new connection also brings two more passes that look honest. We left it, since a mended flood would be a gentler test.

## Two calls of `unsafe`

Both stay. `TCP_DEFER_ACCEPT` is in neither `socket2`, `rustix` nor `nix`, and is unstable in the standard library. For `malloc_trim` we found no small safe crate, and [other allocators did worse](memory-after-faults.md).

## Later

Holding probes [was deleted](refusing-in-the-driver.md#the-undecided-mechanisms), since no later run showed a gain.
