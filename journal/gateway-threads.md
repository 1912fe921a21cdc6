# A gateway's threads

Boxes and gateways together must use less CPU than the boxes did alone, and a try's p99 has about 15 ms to spare beyond its commit. The
prototype's gateway took 75 µs a try by datagram, at 4,000 a second. The aim was under 60.

A try sent twice is six datagrams in and four out, and four messages on a link. The gateway's own work on them is two hashes each and a
few look-ups. The rest is system calls and wake-ups, so the design is about sharing those.

## The options

- **A shard for each core**, with its own sockets, links and tables. It needs no lock. But a call's datagrams and its HTTPS copy reach
  different shards, and each box would get four thin batches where it could get one. Not built.
- **A task for each link and socket**, on the runtime that HTTP needs anyway. Every datagram then wakes a thread, and most wake a second.
  Not built; the first row below is its best case.
- **One thread in rounds, with the policy behind one lock.** MACs are checked outside the lock. Assistants wake only for a full batch of
  datagrams, or for more than 48 replies. This is what we built.

## How long a round

`crates/gateway/examples/load.rs` puts a gateway between phones and boxes that do no cryptography, on loopback. These are three runs of
8 s each, differing only in `ROUND` in `pump.rs`. The machine has 32 cores and was shared, with a load average of 55 to 110, so the tails
say little. A wait is for a whole try, which passes the gateway four times.

| least time between rounds | µs a try at 3,000 a second | median wait | µs a try at 24,000 a second |
|---|---|---|---|
| none | 139, 110, 74 | 0.4 ms | 54, 54, 48 |
| **0.5 ms** | 77, 76, 70 | 2.4 ms | 44, 49, 56 |
| 1 ms | 63, 62, 66 | 4.1 to 4.5 ms | 50, 49, 54 |

A gateway at peak sees about 3,000 tries a second. Half a millisecond saves about 35 µs there for 2 ms. The next half saves 10 µs for 2 ms
more, which is a poor use of the margin. Under heavy load rounds are long anyway.

At 24,000 a second, one gateway's half of the wave, six of those nine runs lost 0.1 to 12% of their tries, which never retry. We did not
see whether the gateway's sockets or the generator's had overflowed. Three other runs lost none and took 60 to 65 µs, with a p99 of 13 to
28 ms; in the two where we watched, the gateway's sockets dropped nothing. Two thirds of the CPU was in the kernel, and on loopback that
includes waking the phone.

With 15 real boxes and the real client, at a load average of about 30, all five gateways together took 98 µs a try at 3,200 a second in
one site and 80 at 6,300. By HTTPS with a new connection for each try they took 461. **So the aim of 60 is missed at peak.** At 60 tries a
second for each gateway the figure is about 400, which is timers and pings.

## What we had wrong

The tables that remember passes were left untouched until used, to keep a test fleet small. A flood then took its page faults in its
first second, under the lock. With 9,000 tries and 90,000 hostile calls a second, three runs each, alternating:

| | datagrams that the kernel dropped | tries lost, of 72,000 |
|---|---|---|
| pages taken on first use | 9,883, 18,984, 13,547 | 594, 1,131, 890 |
| **taken at the start** | 0, 254, 0 | 0, 15, 0 |

That load took 1.2 to 1.3 cores.

## Libraries

`quinn-udp` gives `recvmmsg` and the address that was asked, with no `unsafe` of ours. It has no `sendmmsg`. It can send a reply's two
copies as one segmented packet, but copies that travel as one are lost as one, and their purpose is to be lost apart.
