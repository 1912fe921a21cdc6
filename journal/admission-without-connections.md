# Admission without connections

**Problem.** [Admission](admission.md) knew attackers mostly by their connections: a phone makes one call on each, and a flood makes
ten. With sealed calls a box sees only links from gateways, which it must not trust. Three new attacks come with that. A gateway
can replay one honest call until its token looks hostile. It can call any token suspect. And anyone can connect and pose as a gateway,
where each junk `open` costs about 50 µs to reject.

## Counting a token's calls

| option | why not |
|---|---|
| count every delivery, as before | a replay sinks the owner |
| a second table of calls that the fleet has seen, and count only new ones | at peak 66,000 calls a second would push names out within a minute, and a slow replay would count again |
| **a set of 32 bits for each token, in which a call's hash picks one** | chosen |

Setting a bit twice changes nothing, so a replay cannot count, however often and wherever it arrives. The price is that two calls
may pick one bit. That only ever undercounts: 13 bits take about 17 calls. We first wanted to treat "the bit was already set" as a
repeat. But an honest `finish` picks the bit of its own `open` once in 32 times, so 3% of people would have been refused in every flood.
Repeats are instead known exactly, by 49 bits of their hash, but only at the box that served them. One captured call can therefore be
served once by each box before it sinks.

## The enrollment that was refused for 120 seconds

Once, on a busy machine, `bench` gave up because one box refused one enrollment as `overload` for two minutes. We did not reproduce
it. Reading the code at `8f88994` gives a chain that explains it:

1. Each `overload` was a strike against the connection, and `bench` enrolled on standing connections.
2. After three strikes the connection was hostile, and it marked every token that it carried as hostile for ten minutes, fleet-wide.
3. The hostile gate shuts altogether while calls wait over 3 ms for a thread, which on a busy machine is always.

So being refused was itself the offence. Now nothing counts a refusal. A retry is the same bytes, so it sets no new bit, and a call
that was refused or given up is taken off the table of repeats. `a_caller_who_is_refused_again_and_again_loses_no_rank` holds that.

## Which links are gateways

| option | why not |
|---|---|
| a key that gateways and boxes share | the attacker has every host, so a box needs the next row anyway, and a key is one more thing to rotate |
| equal shares for all links | a thousand links get a thousand shares |
| a standing for each address | on one machine, or behind one router, all links have the same |
| **a link earns its rank: 32 more good calls than bad ones** | chosen |

Until then its opens pass through the `stranger` gate, which narrows at 5 ms of queue but always lets one through in each round. A
`finish` needs no link's word, because its ticket opens in 2 µs, so a new gateway can prove itself even in a flood. A proven link cannot
be turned out by a crowd of new connections.

A gateway still sees what a box no longer can, such as many passes from one source, and flags those calls. A box believes the flag for
that one delivery, and tells the fleet nothing. In the other direction a box flags junk, bad tokens and much-used tokens, so that the
gateway can hold them against the pass. A first draft also flagged repeats. Anyone who overhears a packet can repeat it, so that would
have let an eavesdropper starve the pass's owner.

## Bursts are not load

On 45 virtual machines, with one site's boxes killed, the next site's boxes refused 2,000 honest calls a second while two thirds idle,
and each refusal cost a phone another 80 ms. The gates were made for connections, which arrive one by one. A narrowed gate kept no
unused room, and counted each refusal as a reason to stay narrow. Gateways deliver in bursts, and all eight of the dead site's had
chosen the same distant box first. So a gate that one crowd had narrowed went on refusing. The honest gates now keep up to 256 calls of
unused room while nothing queues, and each gateway starts at a distant box of its own.

## Not solved

- A flood with a fresh pass and a fresh port for every call, and few calls on each token, looks like people.
- A real gateway that delivers more junk than good calls, unflagged, becomes a stranger, and its honest opens with it.
