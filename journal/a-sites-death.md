# What a site's death adds, and what a phone can know

**The aim.** On the even map, a site that is killed or paused adds at most 130 ms to the p99 of the worst 10 s. [It added 175](sites-that-fail.md).
**It now adds 110 for prepared phones near their site. Cold phones, mobile links and HTTPS still miss it.**

## The budget

The next site costs 80 ms, which leaves 50. Those who pay more must be under 1% of the window, and the dead site has 35% of the people. Of prepared phones whose site was paused, in one traced run each:

| who | their wait, ms | before | after |
|---|---|---|---|
| the call was in the site when it stopped | 385 | 0.4% | 0.4% |
| the tap came before a probe had found out | 279 | about 1.5% | only if worn |
| a worn account had shut the next site's lane | 266 | about 1.5% | 0.15%, mostly after nine typos |

Each of the last two is over 1% alone. So by arithmetic, hedging sooner gains about 10 ms by itself, and choosing the site nothing.

## The changes

- **Hedge sooner from a prompt gateway.** The floor of 100 ms is for busy machines. But a prepared phone has just probed its gateway, so it allows 1.25 times its slowest probe and 30 ms.
  A gateway that queues keeps the floor, and nothing changes on a round trip over 56 ms.
- **Choose a site whose lane is open.** The answer to an `open` names those sites, if the account has shut any lane. A byte of the box's share hides that from gateways, but whoever has a token can read it.
  A phone that is away already sends its `finish` straight there. By HTTPS, in Rust and TypeScript, it only puts such a site next, since a handshake takes longer than a distant lane.

Neither costs a command or a datagram in calm.

## Figures

Five boxes on a quiet machine, with disks in memory, 100,000 aged accounts, 900 recoveries a second, and a tenth of the tries mistyped. Phones were lean, with no distance.
The builds ran in turn, three times each, with the four fleets side by side. No call failed, and the checker found nothing. The p99 in calm was 102 to 104 ms in every run.

| p99 of the worst 10 s, ms | before | after |
|---|---|---|
| prepared, killed | 279, 279, 279 | **212, 213, 212** |
| prepared, paused | 279, 278, 278 | **212, 212, 211** |
| cold, killed | 381, 380, 380 | 301, 301, 300 |
| cold, paused | 461, 458, 459 | 383, 383, 387 |
| boxes' µs a try in calm, first row | 1,586, 1,649, 1,582 | 1,661, 1,682, 1,555 |
| gateways' | 462, 503, 471 | 499, 504, 450 |

The cold phones' gain is all from choosing the site. At this load CPU is mostly the fixed cost, and the pairs differ both ways. We did not run it at peak.

## What still misses

- **A cold phone** makes two calls, so it cannot add less than 160 ms. It also takes 30 to notice, and 80 for a probe if nothing refuses it.
- **On a link of 70 ms** silence shows only after 118. The model in `onset.rs` gives 378 against 203 in calm.
- **HTTPS** needs a handshake with the other site.

These were ruled out on paper:

| | gain | why not |
|---|---|---|
| probe another site beside the first call | 30 ms, cold and paused | two more datagrams for every near phone, and it still misses |
| take a quick TCP handshake as proof that a silent gateway is near | 80 ms, cold and paused | only a stopped process behaves so, and a starved gateway looks the same |
| probe every 200 ms while the person types | about 1% left, on the link of 70 ms | probes take a fifth of the gateways' CPU already |
| send all phones to two fixed sites, whose lanes are shut last | as the box's word, with no new byte | in the storm one site could get all of the dead sites' load |
| followers acknowledge to the proposing box too | 40 ms for every distant commit | a second way to decide that an entry is committed |

## A busy site

A box that is short of CPU told phones the slowest pace, so they could not tell its death from its work. Now it tells its true pace, and that it is busy.
The phone repeats the call to the same gateway when the answer is due, which no box sees. Silence then sends it elsewhere: within 350 ms of the tap on a link of 70, where it was 540.
If the gateway acknowledges, the box gets four commits' time, since in a storm on the world map every wrong password was being hedged.

That costs a slow call one early repeat. In return, a near phone's later repeats are now at least 100 ms apart, where they began at 31. TypeScript gives the longer time too, and makes no repeat. Only tests in virtual time show this.
