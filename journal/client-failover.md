# The client's failover

This was the client that held a TLS connection to one box. [The client's timers](client-timers.md) describes its successor.

**The problem.** Every try is a new phone that knows nothing of the fleet's health, and the number that matters is the
slowest 1%. A paused box accepts a connection and hangs. A box that has just been cut off takes the proof and hangs.
A timeout short enough for those would also kill attempts that are only waiting for an election.

**The choice.** Never time an attempt out; when all have stalled, add one at another site with the same share. Stalls
are judged step by step, so progress buys more time. All attempts live in one future, so none can send a proof after the
call has said `refused`. Four run at once at most, and a fifth takes the place of the one that has got least far.

All figures are from the real client against the scripted boxes of `crates/client/tests/failover`, in virtual time: 80 ms
between sites, 170 ms a commit, no elections, a deadline of 10 s. They show the client's schedule, not a real fleet.

| the client's whole site | wait for the key |
|---|---|
| healthy | 170 ms |
| dead, or refusing | 490 ms |
| paused | 740 ms |
| takes the proof and hangs | 990 ms |

If the first four boxes asked are all silent, the key comes from the fifth: after 2.1 s if they are paused, and 3.6 s if
they take the proof.

**How fast should patience grow?** To a client, an overloaded fleet and a paused one look alike. Fixed patience passes
silent boxes soonest, and sends the most handshakes to a fleet that is drowning in them.

| growth for each stall after the second | 22 random boxes paused: failures in 3,000, and the longest wait | all 45 silent: connections a try |
|---|---|---|
| none | 0, 4.5 s | 27 |
| **a fifth, up to 2.5 times** | 0, 7.6 s | 14 |
| a half, up to 8 times | 3, the deadline | 9 |

Better evidence than a count is a stalled attempt that moves after all, which doubles patience. With every step a
second slow, a try makes 3 connections and gets its key in 3.2 s.

**With the chosen schedule**, 3,000 tries for 22 boxes and 50 for 45:

| fault | in 22 random boxes: p99, failures | in all 45: connections a try |
|---|---|---|
| dead | 0.7 s, 0 | 58 |
| `no_majority`, retry after 500 ms | 1.3 s, 0 | 14 |
| paused | 2.3 s, 0 | 14 |
| `overload`, retry after 200 ms | 3.4 s, 0 | 11 |
| takes the proof and hangs for ever | 4.3 s, **1** | 10 |

The `overload` row is from before [admission](admission.md) lengthened that backoff.

**Dead boxes all over.** With 22 gone, a client that left its site after two dead boxes often met more, at 80 ms each.

| | 22 gone, settled | its own site dead |
|---|---|---|
| leave after two | 682 ms | 464 and 530 ms |
| try all nine first (`4e6bf93`) | 465 | 3,640, as the knocking swamped the load machines |
| **leave after two, and return if a distant box is dead too** | 426 to 434; 511 on slower machines | 434 to 451; 518 |

These are worst windows on 45 machines. We first returned past boxes without a majority as well. Those refusals count toward the
backoff, and with two sites cut off p99 went to 4.2 s.

**The longest backoff** was 1 s, which by arithmetic left time to ask 15 boxes. While 22 rebuilt, 2 calls in 742,690 were refused to the end, which
is about the chance of meeting only those; we did not trace the two. It is now 500 ms, which on paper gives about 19 boxes, and a quarter more
knocking in an outage. None failed in that phase of the next three runs. The tables above predate that.

**What is left.** The one failure met ten hanging boxes in a row. A real box that is cut off soon refuses instead.
Patience assumes a client close to its site: a phone on a slow link will open a second connection that it did not need.
