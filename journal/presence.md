# Present before whole

**The problem.** A box [read its whole disk before it voted](wholeness.md). With 100 million real records that took 55 s, so 600 million take over five minutes.
A restarted box has no vote until a commit gives it one, so restarts that never overlapped closed the vault: three of five boxes, 15 s apart, on disks slowed to stand for large ones.
A reopening, and a box back from a long absence, waited for the same reading.

One state answered two questions: may this box vote, and may another disk be given up on its strength? Every key that was lost had come of a wrong yes to the second.

## The design

| state | evidence, by this incarnation's kernel | allows |
|---|---|---|
| *present* | Its ledger is not behind. Its segments leave no gap, and each one's summary, last page and filter open. No file is unreadable, no block is in doubt, and the disk had no mark of doubt when the ledger was loaded. | its own chip's seat, votes, calls, a reopening |
| *whole* | It has read every page, as before. | all that gives a copy up, a new seat, a new chip's seat, and `/ready` |

A vote promises only the new entry, which goes to the journal and the blocks. So a present box is like one whose disk has rotted since its last scrub, and that one always kept its vote. For the same reason it goes on voting if the reading finds damage.

**Peers are told nothing of it.** A present box sends `Stock::Unchecked` and `Service::None`, as a box that was reading always did. So no leader, of this release or of 0.3.0, can count it toward a change of seats, a retirement or a dropped epoch, and no frame changed.
Leaders add seats by the same `Join.fit` that they swap by. So the joiner decides: it calls itself fit on presence only if its chip already counts in all five logs.

**The old route stays.** A box with a hole that nobody can fill is not present. It reads everything, and votes once it is level with its peers.

**The check has its own thread, and can only confirm.** It reads one segment at a time, and marks it read if every page opens. Anything else goes to a survey on the log's own thread, which alone records damage. So a page that a purge was just writing raises no alarm, and no late result can undo a finding.
While the box serves, the thread rests as long as it works, by the clock on the wall. It does not rest if the box does not serve, if a log stands still, or if replaced files have waited a minute for it.

The slow pass reads sound segments on that thread too. We had blamed the check for a box that took 33 s to come back from a pause on slowed disks. But it had loaded no ledger and was whole all along: its slow pass had come due as it woke, and its fetches waited behind that on all five threads.

**Tidying is by file.** A file goes once this incarnation has read or written those that replace it. Segments whose predecessors are still there are read first, and then the newest cuts.

**One bad page** has its segment surveyed and mended at once. The log's other segments go back to the check, and the box is no copy until that is over. Its blocks are still reread at once.

**One function names the state.** `vault/readiness.rs` turns twelve facts into one of fourteen ordered states, and the six predicates are thresholds on it. They did not form a chain before: a box could be ready while it refused requests, until it had applied an entry of its era. Now it is not ready then.

## Options that were dropped

| option | why not |
|---|---|
| Keep a mark of an earlier reading, or take a sample | Neither sees damage done while the box was stopped. The sample [lost keys](bugs/reload-skips-the-check.md). |
| Make presence one more case of `has_caught_up` | That yields `Service::Votes`, on which a dead box's chip is retired. Unread disks would give up the last good copy. |
| Seat a box at once, and let it abstain | A swap needs a commit, so only a minority would get seats. |
| Carry findings across a reload | Presence makes it needless, and a carried finding can hide damage that was just found. |
| Check on the log's own thread, a segment at a time | A flush waits behind each. On the slowed disks that is 16 s, by arithmetic. |
| The same, a megabyte at a time | It gets one turn for each merge, and at peak the merges never stop. |
| Pace it by CPU time, as merges are | That leaves a slow disk no time for calls. |
| Young segments first | A segment that was just folded would wait behind all of them, and so would the erased records in the files that it replaced. |

**A near miss.** The first draft renamed `has_been_whole` to mean "present or whole". The compiler then pointed at `stranded.rs`, which gives up journal entries by that flag. They are two flags now.

**The alerts.** `MajorityAtRisk` waits a minute, in which spaced restarts can close a small fleet. `VotesRunningOut` counts seats and does not wait.

## Figures

Three boxes shared four cores of a machine whose load was over 130, with 10 million real records, a cold cache, reads held to 500 MB/s and 640 calls a second (`bench/size`). The earlier box is a release build, and this one is not.

| | before | now |
|---|---|---|
| a kill, until the box votes and serves | 18.3 s | 1.4, 1.6, 1.7 and 1.6 s |
| until it is whole | 18.3 s | 47, 48, 68 and 32 s |
| all three start, until all serve | 7.3 s | 3.3, 9.6 and 6.0 s |

The check was short of CPU there, so these say little of its pace on a box of its own, and nothing of its effect on the p99.
With 2 million records read at 10 MB/s, a killed box voted after 1.2 s, having read 15 MB of 477.

Two boxes of 0.3.0 gave their votes to three present boxes, and the fleet took no `new-chip` until those had read their disks. The old `fleet restart` ran no command meanwhile.

## What is left

- A present box that misses a reopening is [brought in by a further era](bugs/whole-latecomer-waits.md) only once it has read its disk, since no frame says that it is present. It reads without rests then.
- A box fetches blocks on its log's own thread, so after a start that waits for any merge which the start has begun again.
- A mark of doubt is for a whole log. So a box that dies while it fetches, or loads a second ledger meanwhile, reads all of that log before it votes.

## An independent review

It read the change, and ran five real boxes whose checks were slowed to minutes (`scan_ms` in `bench/rehearsal/host.c`). No key or counted guess was lost.

| what it tried | what happened |
|---|---|
| A second start under a mark of doubt | **The box voted on hollow segments.** [That is mended.](bugs/doubt-ends-before-the-reading.md) |
| Four present boxes lacked the same half of every segment, and only the fifth had it. | `fleet restart`, `new-chip` and the proposal of a shrink were refused. With the fifth box down, `new-chip` was still refused, and a rotation dropped no epoch. Once it was back, all 600 keys and counts were right at every box. |
| The same with three present boxes and two of 0.3.0, by both releases' tools | The same. |
| A shrink that was signed beforehand, under a leader of 0.3.0 | It waited for 25 s, until the check was let go on. |
| An account was locked while its segment was unread, and another whose record was in a block. | Both records left that box's blocks and segments within seconds. |
| Load, with spaced restarts of every box, damage, two power cuts, an emptied disk that was killed twice in its rebuild, and an old disk | No violation in 158,588 calls. With four disks harmed and the checks slowed, the second reopening took 86 s. |

By reading alone:

- A segment that was replaced just before a restart is not purged, and stays until its successors are read. That is at worst a minute and one reading of the disk without rests, which passes ten minutes at about a billion accounts. [Those are now read first.](bugs/replaced-file-waits-for-the-check.md)
- If a gap is filled while another file for it is still being fetched, the mark of doubt goes. A kill just then leaves a hollow segment with no mark. The box then votes as one with a rotten page does, and is no copy.

It did not try TPMs, hostile hosts, more than five boxes with slow checks, or a full disk.
