# Counting a pass in one place

**Problem.** A token's calls went to any box, so each box told all others of each call, through the logs. That cost every follower about 0.5 µs of its 2.0 for each try in the fleet, 6 bytes of log for each call, and 64 MiB.
The news came a commit late, so [a burst got through](bugs/a-burst-of-opens.md), and it came only after the decryption, which is most of an `open`'s cost. Repairs had brought eight ranks and three nested schedulers.

| option | |
|---|---|
| Gossip beside the logs, or only under pressure | It stays late, and still follows the decryption. Not built. |
| Count only at gateways | A site has several, and a broken one would have no limit but its share. Not built. |
| Always send a pass to its own box | Light traffic would spread over all boxes, which [had cost 27% more CPU](one-queue.md). Not built. |
| **Send it there only under load** | Chosen. Every box counts what it gets, and while boxes have room nothing needs the count. |

[Keys](gateway-keys.md) made this possible: a box can believe a gateway's word on a pass, since a lie harms only that gateway's share.

## What became of each rank

| was | is |
|---|---|
| two for strangers, and `common` | gone |
| `repeated`, from a token's seventh call | No rank. The order "each number of calls in turn" keeps turns for last guesses. The budget is 22 calls, so ten tries are all finished in an overload. |
| `flooded` | `deferred`, for opens only |
| `hostile` | `deferred`, and it still pays from a fixed rate as it enters |

**A wrong guess.** We meant to look at a call only once, before decryption. But whoever has a gateway has the pass secret, and can make a new pass for each call. One token could then fill the logs through honest gateways.
And only the token tells of an account with many sign-ins. So a box still counts tokens and accounts after decryption, in the same table.
A byte of the pass that is derived from the account would show that earlier, but would let eavesdroppers link a person's sign-ins.

## Both designs on the same floods

Honest p99 in ms, one run each. No honest call failed in any.

| | calm | flood |
|---|---|---|
| `flood-after-calm.toml` on a quiet AMD EPYC, five boxes of one core: gossip | 115 | 145 |
| counting in one place | 117 | 156 |

The generator reached 19,000 hostile calls a second, which is 5.3 times the honest ones and not the ten that it was asked for.

| `admission-attacks.toml` at half its rates, on four cores of a busy machine | calm | junk | replay | flood | own, direct | insider | tokenless |
|---|---|---|---|---|---|---|---|
| release 0.1.0 | 102 | 104 | 101 | 105 | 99 | 106 | 103 |
| now, with a stolen key for the direct attacks | 102 | 102 | 118 | 108 | 100 | 105 | 102 |

Neither of these filled the boxes. Floods that do have been run only against the scheduler, in its tests. What the followers gain was not measured again.

## What it costs

- Sites do not know of each other's counts. A set of passes takes up to five times as many calls to sink, and an overheard call looks new once in each site.
- A gateway's thief can name a pass that he has seen, and use up its budget. With the pass secret, which lies beside the key, he could do so before.
- The tables take 48 MiB. With 32, 4.6% of a million calls in a cycle were forgotten between rounds, against the test's bound of 0.5%.
- A batch keeps an empty list where its notes were, so that the journals of 0.1.0 are still read.
