# What kept the fleet down after an outage

**The problem.** The [audit](first-audits.md) runs faults one after another at peak on 45 machines. Twice no rule of safety broke,
but a majority stayed connected and served almost nobody for half a minute. The simulator never showed it: its logs are quiet, and
it has no bandwidth and no CPU. ([Some seeds now do](load-in-the-simulator.md), and catch both.)

| commit | recoveries that failed, planned outages included | calls that had to be served and were not |
|---|---|---|
| `e5b9e59` | 10.9% | 9,522 |
| `4e6bf93`, five changes at once | 52% | 12,577 |
| `ca12db6`, all that follows | 3.5% | 0 |
| `6758e66`, fewer packets too, on quicker machines | 1.5% | 0 |
| `f7c0eeb`, one line later | 1.2% | 0 |

## The bug that we made while fixing it

A follower that returned was sent its backlog as fast as it could be read: 1,202 MB a second between sites, against 14 in calm.
So `4e6bf93` lowered the number of appends on their way to a follower that lagged. The audit got far worse. **We guessed that the
bound was too tight, and raised it.** That made the real fault worse again.

Raft counts appends on their way, and writes off one with each heartbeat's answer. A follower that had been cut off had 256 on their
way, all lost. Under a new bound of 24 it got nothing for 232 heartbeats, which works out at 23 s. A site that looked healed could not
vote, and the next fault stopped a log.

We found it in ten minutes, by running the audit's workload on one machine at 0.12 of peak and reading p99 second by second. It
stayed at 923 ms long after each fault had ended. We had taken the failure for one that needed 45 machines, and had never looked.
One simulator seed in 100,000 had also failed on a box that lagged, and we had let it pass when the timing changed.

| on one machine, 0.12 of peak | `3f9a4dc` | `2cf9e5a` |
|---|---|---|
| recoveries that failed in seconds 44 to 60, with 23 to 27 boxes connected; the generator's drops included | about 24,000 | 0 |
| p99 four seconds after a site thawed | 924 ms | 111 ms |
| p99 with 22 wiped: the worst second, and settled | 1,880 and 662 ms | 728 and 423 ms |

## What changed

Each has a test. They were not measured one by one on 45 machines, so we cannot apportion the gain.

| | before | now |
|---|---|---|
| laggards (`consensus/pacing.rs`) | all at once, or wedged | three at a time, nearest first; a window that does not move for 500 ms is written off |
| a box that lags | called itself ready, and kept clients waiting | counts that log as lost |
| a box without a majority | did 268,000 handshakes a second over the fleet, to refuse inside them | does 100 a box, and gives the rest an alert of its own. In an outage the machines had 80 idle cores, against 42 |
| a stalled log | showed no delay, since only commits measured one, so everyone was let in | at most 16,384 late attempts in the fleet |
| a late batch | sent again every 0.8 s | only the newest, and those that a commit has overtaken |
| 23 left, one of them slow for 400 ms | every leader could step down, by Raft's rule | a leader that hears nearly a majority waits 800 ms longer |
| 23 left, an election | only the longest log can win, and its turn came up to 3 s later: 2.2 s in one run | it stands second: 0.6 s |
| relays | [a storm of their own](relays.md#the-storm) | only for followers in step |

## Wrong turns

- **The alert for overload, from a box without a majority.** Clients back off for seconds on it. While 22 boxes returned, the worst
  window rose from 1.3 to 5.7 s.
- **Counting every uncommitted attempt as backlog.** A review showed that one token could save up exchanges, finish them together
  and shut the door on everyone, and that a dead lane's leftovers would too. Only attempts that are late in a live lane count.
- **A leader that waits longer for any silence.** One that was cut off, but still heard by a few, kept them from voting for 2 s.
- **Taking a commit as proof that a batch's latest copy got through.** It may have been the first, and then everything looks
  overtaken: 1,958 copies of 1,000 batches.

Two earlier fixes stand. A box keeps at most 384 enrollments waiting for one log, since all who retry end up at a slow one. And
it admits at most 1,000 hostile requests a second, since all 45 must apply them: that took the flood from 257 to 212 ms.

**What is left.** A call that meets a long outage and then one `overload` waits 3 s, so the crowd clears slowly: in about
8 s on the slower machines, and 3 s on the quicker.

**The lessons.** Reproduce on one machine before paying for 45. Read a library before steering its insides. Change one thing at a time.
