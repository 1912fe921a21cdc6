# One round trip: lanes

**Problem.** On 45 virtual machines the baseline's p99 was 188 ms, of which 160 were two crossings of the wide area: to the
account's leader and back, and the commit. No tuning removes that. A dead leader also stalled a fifth of all accounts.

## Options

The first four were worked out on paper only; their waits are arithmetic at an 80 ms round trip.

| option | wait | why not |
|---|---|---|
| Followers acknowledge straight to the entry box | 120 ms | Misses 110, and needs all-to-all packets. |
| Merge the five logs into one order by timestamp | 120 ms, or about 100 with acknowledgements relayed | Every try waits for the slowest of five leaders, idle logs must tick, and clock skew adds to the wait. |
| Witnesses, as in CURP | 80 ms | A larger quorum, so not "any 23", and a second recovery path. |
| Two fixed guesses in each log (the starting design's candidate) | 80 ms for 99% at best | With a typo rate of 0.1, one person in a hundred mistypes twice, uses up the local log's two, and takes 160 ms. That is exactly the p99. |
| Two round trips, last at `430c53c` | 160 ms | built and measured; see below |
| **Lanes, from `35dd5f3`** | 80 ms | chosen |

## The design

Any log may judge a try. A log that finds one wrong holds it, and compares nothing more for that account until the home log
has tallied and pardoned it. Home pardons the first five only.

- **Never eleven.** Every wrong try that was compared is among the first five tallied, or blocks a lane. There are five lanes.
- **Never fewer than ten.** With fewer than ten tallied, some lane is free or holds a try that any box can tally.
- **The local lane stays free** through an account's first five typos, which is what the fixed split lacked.

Two problems took longer than the idea.

**A retry in another lane.** If ids are the client's choice, one id with five passwords in five lanes is five guesses for one
charge. If each lane charges separately, an honest retry pays twice. Pinning a try to its first lane would leave it waiting
for that lane's election. The way out was already in the exchange: the client's share commits it to one password. So a retry
sends the same share, the id is a keyed hash of it, and a retry can go anywhere. The
[page of proofs](../docs/proofs.md#where-the-exchange-departs-from-rfc-9383) has the argument. The hash must be keyed: 64 unkeyed bits fall to a birthday search.

**An exact `guesses_left`.** A right try that asks the home log is back at two round trips. We considered writing every wrong
try into all five logs, which is six commands a guess under a flood, and a quorum read riding on Raft's acknowledgements,
which stalls when the home leader dies. Instead each batch carries how far its box had read every log, about 15 bytes, and a
wrong try is answered only when every lane has heard of its tally.

## What it costs

- A wrong password takes four to five round trips, where it took two.
- A wrong try is two commands and two facts, and its lane remembers 20 bytes more.
- From an account's sixth wrong guess on, its local lane may be blocked, and its tries then take two round trips.
- It is harder to audit. The rule was "count to ten". It is now a page, `ledger/rule.rs`, with a
  [model of its own](model-of-lanes.md), and a change of password must fence five lanes.
- A guess can be spent and not yet show, if its box dies before the tally. The model pointed this out, and each lane's leader
  now tallies such orphans.

**Wrong guess.** We expected to need a protocol for closing lanes as an account nears its limit. Leaving the last five guesses
where they are, one in each lane, needs none.

## Measured

On 45 virtual machines; p99 in the worst 10 s, in ms. The baseline's machines were at least as quick as the others'. Every run is in
[the first version's runs](first-version-runs.md).

| | two round trips (`764d33a`) | lanes |
|---|---|---|
| peak | 189, 191, 202 | 109 at `34027db`; 120 to 130 later, and once 171 |
| a site killed | 972 | 464, 530 |
| flood | 2,510, with no admission | 431 at `34027db`, with admission; 212 to 257 later |
| box CPU a try at peak | 921 µs | 731 µs at `34027db`, with other savings |

Timed in turn on one machine, three times each, 45 boxes at 0.15 of peak: p99 was 182, 187 and 704 ms at `430c53c`, and 104, 116 and
121 with lanes. The flood was never run with two round trips and admission together, so that row does not separate the two.
An account's first wrong guess costs 140 bytes of memory with lanes; we did not measure it without.

We kept lanes. The aim of 110 ms was met only in the one run at `34027db`.
