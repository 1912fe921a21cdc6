# Bypassing a link that has just fallen silent

**The problem.** Boxes judge their links by reports, twice a second, and a silent link counted as sound for 1.6 s. A cut between two sites stalled two logs there for that long.
When only one site reached the others, [everyone stopped](bugs/hub-says-no-majority.md).

## Options

| option | |
|---|---|
| Report every 60 ms, and go round after 200 ms of silence. | A prototype, never committed. It cured the hub, for a tenth more CPU on 15 boxes. Reports go from all to all, so on 45 they would be 33,000 frames a second. |
| Put an echo on every frame. | Not built. It changes every frame, and still says nothing of a link that carries none. |
| Serve while any one log is heard. | A prototype. The hub's worst second had 64 to 74% served, and it weakens the prompt refusal. |
| **The receiver complains when a steady stream stops, and the sender checks.** | No frame in calm. [`silences.rs`](../crates/host/src/policy/silences.rs) has the rule. |

Four choices within it, all made on paper:

- **Only the sender knows whether anything was lost.** The complaint gives the silence by the sender's own clock. A box that had paused, or had nothing to say, finds no frame in that span, and answers so. That is why suspicion may come after 80 ms.
- **A bypass carries copies.** The first design moved the frames. It needed pulses on the old link to see it flap, and a second resend so that frames did not overtake each other on their return. And one host could have forged complaints, drawn a leader's frames to itself, and dropped them.
- **What may be lost is sent again at once.** Raft would need two round trips to find the gap, and a proposer waits longer still.
- **A whole site goes round together.** Within 160 ms a leader gives up a silent relay, and sends on links that had no stream to complain of.

A link that stays cut is left to the reports, as before. So is one within a site.

## Figures

The simulator ran 15 boxes at a tenth of peak, four seeds on each map (`load/gaps.rs`). This is the longest that any box applied nothing of some log, in ms.

| | even, before | after | world, before | after |
|---|---|---|---|---|
| a link cut | 990 to 1,270 | 140 to 170 | 1,400 to 1,940 | 140 to 290 |
| cut one way | 1,470 to 1,760 | 150 to 170 | 1,500 to 2,040 | 130 to 260 |
| flapping | 180 to 1,020 | 150 to 170 | 500 to 1,600 | 140 to 440 |
| one hub | 1,570 to 1,780 | 260 to 290 | 1,990 to 2,300 | 420 to 690 |

Real processes ran `broken-links.toml` on 15 boxes and the even map, at 1,150 calls a second with cold phones. Each build ran once, on a busy machine, with the generator at most 24 ms late in any fault. No call failed.

| | worst site's p99, ms: before | after | worst second's share: before | after |
|---|---|---|---|---|
| a link cut | 403 | 150 | 0.88 | 0.96 |
| cut one way | 399 | 167 | 0.90 | 0.91 |
| flapping | 401 | 148 | 0.87 | 0.92 |
| one hub | 2,140 | 407 | 0.01 | 0.77 |
| a site hears nothing | 412 | 516 | 0.57 | 0.56 |

In the hub 149 apps were told `no_majority` before, and none after. Its share misses the aim of 0.8. The deaf site's log had a leader after 0.97 s, not 1.3, and its people gained nothing by that.
On the world map the hub's share went from 0.02 to 0.75, with a p99 of 942 ms. But the generator was 350 and 58 ms late, and in the other faults by seconds.

**45 boxes collapsed in both our runs.** In the first they got four cores, and served almost nothing even before any fault.
In the second, at 760 calls a second on five to eight cores of a busy machine, they served through the cut and the one-way cut. Calls began to fail as the link flapped, and service had not returned 25 s later. The checker found no wrong answer.
[The review](#an-independent-review) traced that.

## What it costs, and what is left

- While a bypass is open and the link works, frames between those two sites arrive twice, and so may a batch in a log. It stays open for twice the silence, and 2.1 s at most.
- On that starved machine, bypasses opened with no link cut, since the lab's own relays were late.
- Real boxes open bypasses on waking from a short pause, which simulated ones do not. The cause is not traced. "Allow a box that wakes from a pause more time before its frames count as lost" took them only from 165 to 156 in `hiccups.toml`, and was reverted.
- A lost packet can stall a link for long enough to open one. **We did not measure links that lose packets.**
- A box keeps the last 560 ms of what it has sent on each wide link, and at most 1 MiB of it.
- Release 0.3.0 cannot read a complaint, so none is sent before format 7.
- With São Paulo as the hub, Singapore is half a second from all the others. In the simulator one box there still refused calls for 120 ms.
- A leader that reaches its majority only through the hub hands its log to the hub after 1.5 s, as before. That is now the hub's longest gap on the world map.

## An independent review

It ran 45 boxes on the even map at 760 calls a second, on a quiet machine of 32 cores, once for each figure. "Before" is 435e13c6. The other columns are one build with a switch. No finished run had a violation.

| | before | no bypasses | unbounded | resting when late |
|---|---|---|---|---|
| 16 cores: worst p99 in the cut, the one-way cut and the flapping, ms | 436 | 432 | 217 | 235 |
| 16 cores, one hub: p99; worst second's share | 2,240; 0.01 | 2,190; 0.06 | 437; 0.76 | 429; 0.74 |
| boxes confined to two cores for 12 s, no fault: served a second, with a second or so of the recovery | 376 | 760 | 131 | 678 |
| the same on three cores | 413 | 768 | 446 | 741 |

- **The collapse was a shortage of CPU.** On eight cores or fewer, which the lab's relays share, `broken-links.toml` collapses without bypasses too, and before them. On 16 no call failed.
- **[The copies did deepen a shortage,](bugs/copies-feed-a-shortage.md)** so a late box now rests. After a confinement to one, two or three cores, no build failed a call that began over 2 s after its end, and all had their old p99 after about 11 s.
- **Resting is not enough.** Other threads, or the lab's relays, can be late while the vault's is not. In the audit after a collapse, on eight cores, resting boxes still logged 1,272 bypasses. It took longer than with none in all four such runs: 49 s against 35 in the one that was timed. So copies also have an allowance, which only unit tests have tried. A link that flaps for over 30 s is then left to the reports.
- **The lab's delay is a queue in the sender's process.** A pause holds frames that a real network would have delivered, which may be why only real processes open bypasses on waking.
- **By reading: one hostile host** can spend every box's allowance, and make links seem to break. Each election then waits 1.6 s longer. It cannot depose a leader that a majority hears.
