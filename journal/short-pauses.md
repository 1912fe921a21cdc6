# Shorter pauses when a leader or a site goes

Figures for *one machine* are 45 boxes on a virtual machine of 32 cores, 80 ms apart, at a tenth of peak, one run each. They are p99
in the worst 10 s, in ms.

## Other sites waited for a dead site's election

A right try waits until its box has applied all that its lane has heard of. A dying leader has told some boxes of a commit and not
others, and a fifth of everyone then waited for its successor. But that box nearly always has the entry, and lacks only the news.

So a batch now names the term as well as the index of what its box has applied, and any box that has that very entry takes it as
committed (`406df7b`). A site also prefers its own log to one that it leads only until another site returns, since handing that back stalls it.

| the worst other site, on one busy machine at a twentieth of peak | before | after |
|---|---|---|
| the busiest site killed | 154 | 134 |
| paused | 165 | 140 |
| flapping, with an eighth of recoveries on new accounts | 362 | 153 |

We had planned to keep a flapping site from winning its log back. After this it made no difference to other sites' recoveries, so we did not.
Enrollments and wrong passwords still wait for each election.

## A handover took three round trips

The old leader stepped down with a round trip of entries uncommitted. The election took another, and then Raft probed each follower
before it streamed. Meanwhile tries went to distant lanes. Now (`b9dc644`) the old leader holds its vote back until its entries have
committed, tries wait for the heir, and a new leader streams at once. It also picks the heir that will restart last (`61ee299`).

On one machine, the seconds with a handover had a p99 of 197 to 247 before and 142 to 170 after. On 45 machines, restarting everything
went from 309 to 191, with changes to the gateways too. **The target of 150 is missed**: an election cannot take less than a round trip.

## Idle links

On 45 machines, two boxes' links to a new leader once carried nothing for 3 s, with almost no retransmissions. We believe that BBR had been
[chosen](lossy-links.md) during an earlier burst, and paced the next by the pings in between. **We did not reproduce it.** Only a busy link now gets BBR
(`2134e47`), and the next run had no such stall.

An idle link also begins with ten packets. By arithmetic a new leader or relay then takes five round trips to catch up with peak, which
`deploy/widen-links` should remove. It was not measured by itself.

## A returning site

Its test had been eased from 3.0 s to 3.3. A follower whose turn it is may now have 24 appends on their way, not 16, and the site is level
after 2.1 s. The limit is 3.0 s again (`b1e8175`).

## The crowd after an outage

On 45 machines, four times peak arrived when the majority returned. One leader sent over 300 MB a second for 3 s, and its log stalled.
It seems to have been sending directly, with up to 32 MiB uncommitted, and so 44 copies of that. It now keeps all beyond 3 MiB in its inbox.

We first guessed that a leader which wakes from a pause rests all its relays for a second. A test of that passed without any change. So **we do
not know why the relays were not in use**, and the new bound has only a unit test.
