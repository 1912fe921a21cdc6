# Leaving a slow leader

**Problem.** A box sent each try to the lane that is led in its own site, for as long as that leader answered at all. The fault `slow` makes all that one box
sends 100 ms late. When that box led the busiest site's log, p99 in the worst 10 s went from 227 to 422 ms on 45 machines. It stayed there
for the whole fault, though four other lanes were one round trip away.

## Options

| option | |
|---|---|
| The followers depose a slow leader. | Not built. It needs a threshold and a vote, and a wrong call costs every site an election. |
| The leader hands over when its own commits are slow. | Not built. A box cannot tell its own slowness from a slow majority, and the handover is as slow as it is. |
| A box sends a late try to a second lane too. | Not built. Each copy of a wrong try is held in one more lane, and charges the allowance again. |
| **A box takes the lane whose commits are quickest for it.** | Any lane may judge any try, so this changes no rule and needs no agreement. It is 40 lines. |

A lane's time is that of the box's last commit there, or the age of its oldest batch if that is more. So a leader that stalls is left within a commit's time, and
nothing is averaged. A lane is slow if it is a tick behind the quickest. Among the others the nearest comes first, as before.

**The first version only half worked.** A box that leaves a lane stops measuring it, the figure goes stale, and the next tries find out again that it is slow. So a box
now keeps one empty batch under way in a slow lane of its own site.

| p99 in the worst 10 s, ms | calm | before | by commit time | and the empty batch |
|---|---|---|---|---|
| 15 boxes on one machine, a fiftieth of peak, one run each | 178 | 402 | 370 | 268 |
| 45 machines, at peak | 214 to 227 | 422 | | see [performance.md](figures-of-0.1.0.md#slow-and-dead-machines) |

**What is left.** On 45 machines p99 was 396 ms in each of the fault's first two seconds, and then 297, which is calm and one more round trip. The worst 10 s are set by
those two seconds, in which tries that were already under way wait for the slow leader. An enrollment or a tally has only its home log to go to, and stays slow throughout.
The box was a leader when its fault began, and remained one.

**A wrong guess.** We expected to need something for a site whose disks are all slow. A commit needs 23 of 45 disks, and so none of that site's,
so that fault cost 15 ms before any change.
