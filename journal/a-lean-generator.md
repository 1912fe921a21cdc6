# A lean generator, and the command that finds the limit

**Problem.** A real phone cost the generator 440 to 710 µs a try, about as much as the boxes spend. So one machine could overload only a few boxes, through two scripts that could not compare builds.
The aim was 100 µs a try, with every proof, key and count still checked, and the same work for the fleet within 5%.

**Both aims are missed.** A try takes 104 to 120 µs. At a light load, boxes take 7% less than with real phones, and gateways 14% less.

## Options

| | µs a try | |
|---|---|---|
| real phones | 530 to 577 | |
| a prototype with its own state machine | 100 to 120, in an earlier study | It had no retries, hedges, HTTPS or popular accounts. A storm is made of those, and a second client would have to follow each change of the first. |
| the real library, with cheaper inputs | 187 to 205 | Encapsulations and credentials are made ahead, the secret scalar has 41 bits, and a thread's phones share a socket and work in rounds. These three were not timed apart. |
| **the same, with the changes below** | 104 to 120 | |

But for the prototype's, the figures are from a quiet AMD EPYC of family 25, without IFMA: three sites, the mix of `limit.toml`, 4,800 tries a second for 6 s (2,880 for real phones), and both builds in turn, three times.
At 24,000 a second on five sites, a try fell from 184, 180 and 176 µs to 115, 116 and 106, the latter with thin LTO. The p99 wait fell from 122 ms to 108. By HTTPS a try took 440 to 660 µs, and was not timed again.
That build still gathered its datagrams, and ran its few real phones in the rounds. They have since left those, so as to show what rounds add to a wait. What that costs was not timed.

**Work that is only moved is in none of these figures.** Each call's encapsulation and credentials are made before the clock starts: 35,000 took 1.2 to 2.5 s of one core, which is 34 to 71 µs each. The changes below move nothing more.

## What each change gains

Each was taken out of the new build by itself. On the busy machine, which has IFMA, two fleets ran at once on the same cores, at 3,400 tries a second, once for each row. There all changes together gave 136 µs against 211.

| µs a try saved | quiet, three runs | busy, with IFMA | |
|---|---|---|---|
| short passwords | 36, 32, 32 (against the next run) | 15 | `w1` has seven bits. A box stores `w1·G`, and multiplies in constant time. Only a fleet that was filled for lean phones has them, since earlier generators derive other passwords. |
| a round's multiplications in one batch, on vectors | with full passwords: −6, −1, −6 | 12 | A phone waits one more round, about 1 ms. The quiet figures for short passwords were lost. |
| people handed to their threads every 10 ms, and not every round | 12, 6, 10 | 9 | It adds half a millisecond of lag. |
| mimalloc | 11, 5, 3 | | Only in the command's build with the lab. |
| wrong passwords share 64 shortcuts; a stretched password is hashed once; a cheaper hash for inboxes, and none for a single history | not timed apart | | |
| *not kept:* a round's datagrams in one go | 1, 6, 0 | 0 | The commit "Send a round of lean phones' datagrams in one go, and allocate with mimalloc in the lab" has it. We had expected a third of the sending, from a warm cache. |
| *not kept:* rounds of 1.5 ms, in place of 0.7 | 3, 10, −3 | | It adds 3 ms to a wait, and flatters the fleet. |
| *not kept:* thin LTO | 0, −1, 0 | | |

Segmentation offload was not tried. A gateway would get both pieces of an `open` in one read, and so do less than for a phone.

A profile of 141 µs, before the batches, gave 28% to the kernel, two thirds of that for sending; 16% to curves; 11% to allocating and copying; and about 12% to symmetric cryptography. The rest is the library, the runtime and the bookkeeping, spread thinly.

## Does the fleet do the same work?

It gets the same calls, but at a light load they cost it less. Four fleets ran at once on the quiet machine, at 2,880 tries a second, six times, taking the cores in turn. The second pair had loopback's delivery moved to a spare core, by `/sys/class/net/lo/queues/rx-0/rps_cpus`.

| µs a try | lean | real | means |
|---|---|---|---|
| boxes | 463 to 486 | 493 to 527 | **7% less** |
| gateways | 146 to 152 | 167 to 175 | **14% less** |
| gateways, with delivery on a spare core | 144 to 155 | 161 to 166 | 9% less |
| median wait, ms | 94 to 95 | 92 | |

- **On loopback a sender pays for the receiver's side.** In a profile on the busy machine, a gateway spent 12.3 µs a try on waking real phones and 15.9 on delivering to their sockets, against 1.1 and 10.3 for lean ones. Its own sending took 19.3 and 19.5.
  We had taken this for the whole cause, and it is about 40%. We had also blamed the splitting of [paired answers](a-cheaper-gateway.md), which takes 0.6 µs.
- **Rounds bunch the calls,** so boxes and gateways wake less often, and get larger batches. Rounds of 1.5 ms took a further 3 to 12% from boxes, and 5 to 7% from gateways. That is the size of what remains, but a run with no rounds, which would prove it, was not made.
  So the rounds that make the generator cheap also spoil the agreement. The gap should close as a fleet gets busy and works in rounds of its own. That was not measured either.

With the first version, two fleets that shared their cores on a busy machine had boxes within 2%, and gateways 11 to 13% apart. Compare builds under one kind of phone, and quote a lightly loaded fleet's CPU from real ones.

## What went wrong

- **Too few threads.** Their number followed the workload's rate. In a storm each person costs several times as much, and the generator fell 13 to 19 s behind with most of its cores idle.
  Now another thread joins for each 800 people who wait, and a call by HTTPS counts three times.
- **Another build cannot read our `fill`,** once accounts have a past. [The baseline](baseline-of-0.1.0.md) used an older commit's.

## The search

One fleet gets one rate after another, since a new fleet for each would spend most of the time enrolling. The cost is that a step inherits the wear of those before. Three searches of one build differed by 12%, so take three.
That search doubled the rate and never repeated a step, so one stall lowered its result for good: a build that held 19,500 in two ladders got 17,400. It now climbs by a fifth, believes only a second failure, and after each failure offers a quarter of the rate until that holds.
Another build's fleet is run by its own `hushvault up`, so its configs and ceremonies may be any.

## Prepared phones

A prepared try cost the generator about 500 µs. Its profile is flat: a phone wakes dozens of times in its 3 s, and has left the cache each time. These runs had 2,200 tries a second on a link of 70 ms, on a busy machine.

| | µs a try | |
|---|---|---|
| before, on two cores | 367, 437 | |
| the shared socket holds replies back, in place of a timer for each phone | 382, 386, 386 | We had expected 15%. No run shows a gain. |
| the same, on ten cores | 611 | People who were only typing counted as waiting, so the load spread over nine threads. They no longer count. That change was not timed by itself. |
| on two cores, with huge pages | 458 | Not taken. |

The first change stays, since a phone now also empties the socket if nobody has for 2 ms. A thread that was behind had left its phones deaf, so they sent copies and connected, and put it further behind.
A generator still falls behind when thousands of its phones shake hands.

`limit` now takes `--fill` with `--programs`. It then starts the other build's servers itself, as `bench` does.
With 0.3.0 and no `past`, every step that we saw was served. With `past = "aged"`, and three of its boxes on one core, over 90% of the first step failed in two runs. `bench` served that workload on unpinned boxes of 0.3.0. We did not trace it.
