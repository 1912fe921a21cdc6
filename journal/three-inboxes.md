# Three inboxes

**Problem.** With gateways as the narrow part, three times the limit got [27 to 61% of the best rate](refusing-once.md#a-second-attempt). The targets are 95%, a median under 300 ms at 1.4 times, and calm waits 2 s after the load falls.
**The first and the last are still missed.** Unless it says otherwise, each figure is from a quiet AMD EPYC of family 25, with `bench/surge/run`. No run had a violation.

## Where a full gateway's time went

One gateway on one core, which serves 21,900 tries a second at 42 µs each, was offered 54,400.

| % of the core | before | with three inboxes |
|---|---|---|
| the tries that were served, at 42 µs | 26 | 42 |
| refusals, which is the rest of the pump's time: 12 µs a person | 60 | 55 |
| phones that heard too late, and connected | 11 | 2 |
| copies of served calls, hedges and probes, by their counts | under 1 | under 1 |
| returns that the socket drops | loopback charges the sender | the same |

Of a refusal's 12 µs, sending takes 4.4, and delivering it to the phone on loopback 2.3. Each of the two datagrams takes 1.7 to read, and our own code about 2.

**What 95% needs.** With a try at `c` and a refusal at `r`, three times the limit leaves `(c - 3r) / (c - r)`. So `r` must be `c / 41`, which is 1 µs. Sending alone would leave 62%, or 77% without loopback's share.
No system call is cheaper: in a loop on a busy machine, `sendto`, `sendmsg` and `sendmmsg` all took 3.9 to 4.9 µs a datagram. So someone other than a gateway's cores must refuse:

- An XDP program could answer from the network driver. It needs privileges that an untrusted gateway does not have today, and loopback would charge its work to the phone. Not built.
- Silence would show nearly 100% here, and is false. A phone takes it for a network that blocks datagrams, and connects, which costs a real gateway more than a refusal.
- **Spare gateways do it.** With `1 + 2r/c`, or 1.6 times the cores that the boxes' limit needs, the boxes stay the narrow part at three times their limit. That is arithmetic.

## Design

The filter's controller estimated rates, and whenever it erred, everyone waited up to 18 ms in one queue. That is close to the 25 and 30 ms at which phones send copies and connect. So we took out the estimate.

1. **The kernel sorts datagrams into three sockets:** finishes, new opens, and a spare one for returns and probes.
2. **A turn serves one batch of new opens, and refuses those that have waited 6 ms,** of which it reads only the header. The share that is served follows from the time that is left.
3. **The spare socket is read when the others are empty,** and in every twentieth turn. It is small, and the kernel drops what overflows.
4. **Handshakes come after all work that is ready,** four at a time. A backlog of connections that lasts is reset. This replaces a second controller, which let in at least a quarter of all who came.
5. **A phone ends its connections with a reset.** On a mobile link every cold phone connects, and then finds that datagrams work. Of 1,000 such connections a listener had to accept all after an orderly close, and none after a reset.
   The load generator had always reset, so no figure shows this cost, or its removal.

Phones' timers did not change. One that is told to wait long already sends no hedge and makes no connection.

## Figures

One run each. In parentheses is the median wait in ms, or a dash if most failed.

| tries served a second | 18,700 offered | 22,000 | 27,000 | 54,500 | 2 to 6 s after: median, p99 |
|---|---|---|---|---|---|
| three gateways on one core, before | 12,897 (145) | 11,916 (188) | 10,701 (-) | 2,534 | 126, 4,000 |
| three inboxes | 17,540 (115) | 17,518 (167) | 17,662 (211) | 6,776 | 152, 3,730 |
| one gateway on one core, before | 18,378 (45) | 21,866 (51) | 20,585 (79) | 6,213 | 60, 96 |
| three inboxes, on a disturbed host | 17,162 (53) | 18,733 (78) | 18,569 (97) | 9,899 | 78, 4,350 |

That version refused after 9 ms, and went on refusing for 300 ms after its last late batch. So a stall after the overload sent newcomers away for seconds, which is the last p99. It now stops after 50 ms.

Then three gateways on one core again, old and new in turn. The best rate is that of any step, the last included. A third pair was lost, since the host took the cores away.

```sh
bench/surge/run target/release 4000x2,17000x2,19500x2,24000x2,51000x4,4000x2,4000x3 --sites 3 --boxes-per-site 1 --box-cores 3 --gateway-cores 0.33
```

| tries served a second | 21,500 offered | 26,400 | 54,000 | of the best rate | 2 to 5 s after: median; p99 |
|---|---|---|---|---|---|
| before | 21,344 (109); 15,557 (143) | 18,318 (141); 16,759 (162) | 7,581; 6,192 | 36%; 35% | 111, 131; 3,420, 2,930 |
| **now** | 21,357 (107); 18,319 (145) | 21,974 (144); 17,064 (189) | 15,356; 5,889 | 63%; 27% | 135, 143; 241, 1,050 |

Those loads are only 1.1 to 1.5 and 2.3 to 3 times the best rate. **A deep overload has two states, and the new design can still fall into the worse.** In that one a third more datagrams are read, which we take for second copies,
and phones that connect take 12% of the core. The generator was 40 to 70 ms late in every such run, and 4 in the good one. We did not find which is the cause.

In [`starved-gateway.toml`](../workloads/starved-gateway.toml)'s flood, honest p99 was 180 ms before and 183 after, against 176 in calm, and no call failed. That is one run, with the sieve below.

**Calm waits are 93 and 34 ms, so that target is missed.** The refused return for ten seconds, and the fleet serves them at its full rate, at which everyone waits longer. Idling would fail their calls.

With everyone by HTTPS, one gateway on one core, and four fleets side by side:

| tries served a second | 2,630 offered | 3,540 | 4,800 † | 9,300 † |
|---|---|---|---|---|
| without point 4, three runs | 2,329; 1,768; 2,375 | 976; 1,388; 964 | 155; 232; 318 | 1,095; 830; 902 |
| with it, four runs | 2,602; 2,488; 2,615; 2,550 | 2,532; 1,911; 2,276; 2,199 | 1,930; 1,360; 1,756; 1,918 | 1,378; 1,390; 1,491; 1,466 |

† The generator was 0.5 to 4 s behind.

A phone that is reset cannot be told for how long, and returns about a dozen times. A longer back-off would fail more people in a flood of connections, so we left it.

## Other phones in a storm

One run each of the old design, and of the new with the sieve, on a busy machine. A gateway with about a seventh of a core was offered 6,000 tries a second. That generator was 6 to 7 s behind, and 95% of its people failed.
Beside it, 59 and 60 of 60 phones of release 0.1.0 got their keys. **But all 100 phones with only HTTPS failed, under both designs.**
We suspect that they wait behind the storm's dead connections, which are accepted only at a pace. That is not traced, and has no test.

## What failed

"Have the system cut most of the opens that will be refused down to a header" added a sieve, to save one read of each refusal. Reading fell from 21% of the core to 16, where we had expected a fifth more to be served.
But 54,000 a second got 6,806, 7,584 and 6,116, and the median at 26,000 rose to 464 ms or more. It was taken back.
