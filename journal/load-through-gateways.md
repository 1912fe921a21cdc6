# Load through gateways

[Sealed calls](sealed-calls.md) took away what the [load generator](load-generator.md) was built on: a connection from each
client to one box. This entry records how it was rebuilt. All figures are from one shared machine of 32 cores with a load
average of 25 to 45, one run each, so they show sizes and no more.

## Attackers must be real, and cheap

A flood is 300,000 requests a second, and about 100 cores must send it. Sealing an `open` takes two X25519 operations and
ML-KEM, and a profile showed curve arithmetic as the largest cost by far.

| attackers | fresh `open`s | generator's CPU a request |
|---|---|---|
| reuse only a ticket, or an `open` of an attack that never finishes | 82% | 170 µs, at 15,000 a second offered, of which about half went unanswered |
| **also send a refused `open` again, and wake once a millisecond** | **57%** | **130 µs**, likewise |

The first design looked thrifty and was not: in a flood most `open`s are refused, so there were few tickets to reuse. An `open`
that a gateway refused is still new to a box, so sending it again makes the attack no weaker. The second row also has the
certificates mended, as told below, and the three changes were not timed apart. `reuse = 0` makes every request fresh.

A stock of `open`s sealed before the run would be cheaper still. It was not built, because a minute of flood would need
about 30 GB of them.

A gateway drops many refused datagrams without a word. With one socket for each request, as before, waiting 2 s for those would
use up a machine's ports. So an attacker's port, or its link to a box, carries many requests at once.

Attackers used to stay with their own site's boxes. With the busiest site killed, that would have ended 60% of the flood at the
moment when it mattered. They now turn to other sites.

## Two ways in which the lab would have measured itself

- **Certificates.** The profile showed P-384. The library that makes the lab's certificates chose that curve by default, and
  every HTTPS figure would have carried it. The lab now asks for P-256.
- **Ports.** A gateway suspects an address and port from which several passes come within a second. The system picks ports at
  random, so by our estimate a few honest phones in a hundred would inherit an attacker's port during a flood. The generator now takes ports in
  turn, and on loopback a new address for each round.

## A rehearsal that wastes no machine time

On more than a hundred machines, every minute around the load is dear.

- **Filling instead of enrolling.** Each box writes its own disk. With a password for each account that would be a curve operation
  for each, on every box. Accounts now share 4,096 passwords, which no box can tell, and keep their own keys, so the checker
  still sees a record that is served for the wrong account. Five million accounts took 4.8 s on four threads.
- **Checking in shards.** One machine used to fetch and check every history. No promise relates two accounts, so each load
  machine now writes its history in shards by account, and checks one shard of everyone's. A missing shard is an error, and a
  test spoils one to see the run fail.
- **Cuts on time.** A cut used to be the operator's to apply. Now the machines on both sides add blackhole routes. That is
  kinder than a real cut in one way: a new connection fails at once instead of timing out.

The rehearsal was tried in network namespaces on one machine: `tour.toml` at a fiftieth of its rates and accounts, on 45 boxes, 10
gateways and 5 generators. It found no violation in 536,270 calls. It spent 18 s before the load and about 25 s after it. Its waits
say nothing, since the machine was saturated. An earlier trial showed that a machine which failed during the load went unnoticed
until the load's end, so all machines now watch for that.
