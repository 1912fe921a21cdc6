# Refusing once

**Problem.** With gateways as the narrow part, three times the limit got [15% of the best rate](starving-people.md#figures) served, and the fleet was not back 6 s later.
The targets were 95%, a median under 300 ms at 1.4 times, and calm waits 2 s after the load falls.

## The trace

`bench/surge/run` prints the gateways' counters and threads for each step. Three gateways shared one core of a quiet AMD EPYC of family 25.

| offered a second | served | the pumps, % of the core | the HTTP threads | datagrams shed | connections |
|---|---|---|---|---|---|
| 14,373 | 14,151 | 85 | 0 | 0 | 1 |
| 16,630 | 6,753 | 64 | 31 | 48,055 | 5,099 |
| 19,275 | 2,248 | 50 | 50 | 65,810 | 9,828 |

So the cliff was a tenth past the limit. At 45,000 a second, three quarters of all datagrams overflowed the sockets, finishes among them.

1. **Refusing is not cheap.** A profile gives about 1.7 µs to reading a datagram and 7 to sending one. So a refusal costs 10 µs, where a try costs about 55.
2. **Each person was refused three or four times.** That alone fills the core at twice the limit.
3. **Silence multiplies.** A phone that hears nothing sends about 50 datagrams, and connects again and again.
4. **The HTTP threads then get half of the core,** since the system shares it by threads. That keeps the pump behind after the load has gone.

## Design

1. **A person is refused once.** Whoever was told to wait 0.5 s or more may be ignored on returning. The phone sends such a call once to a gateway, with no hedge and no HTTPS, and takes silence for the same refusal.
   After its first silence it asks a third site at once, so a liar and a dead site together hold nobody. A liar and two silent sites hold it for the wait.
2. **A socket filter draws the lots** (classic BPF, which needs no privilege). It drops returns, cuts a refused `open` to one header, and passes every `finish`. A controller sets its shares every 25 ms.
3. **Connections are paced** while people are refused by datagram, and one that has hung up gets no handshake.
4. **Spare replies go:** the refusal of a second copy, and a second acknowledgement.

## What failed

- **The filter alone** ("Filter a late gateway's opens in the kernel, and refuse each person once") served 3,000 to 3,500 of 40,000 a second, and did not come back. With paced connections it served 2,100 to 3,200, on a disturbed host.
  Its controller passed our model, which had no stalls. After a stall it grew by 6% a period, and meanwhile left most people unheard.
- **Steering by the mean wait** cannot tell a queue from a shared core. It now steers by the shortest wait of a period.
- **With no floor under the share that is served,** refusals again took all the time.
- A profile showed that a gateway's first handshake seeds TLS's random numbers, from timing jitter. That fell on the first moment of an overload, and is now done at the start.
