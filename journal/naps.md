# Naps, and smaller rounds

**Problem.** After [trimming](what-wakes-45-boxes.md), 45 boxes still took about 9 cores at a quarter of peak, against 0.3.0's 11. The aim was half of 11, with a p99 of 110 ms.

**Both are still missed.** Naps save about 0.4 cores, and smaller rounds about 0.8 in one run, which had 7.5 cores and a p99 of 114 ms. [The slow start](bugs/all-boxes-remove-files-at-once.md) is mended.

All runs are of `forty-five.toml`'s mix with `--fill --lean`, on a quiet AMD EPYC of 32 virtual cores without IFMA, [built as before](timing-after-0.3.0.md). The boxes shared one virtual disk, with ext4, no journal and `discard`.
Each run had 11 s of load and then the 7 s that count. A thread's figures are from `/proc`, and by a slip from 4 s earlier, at the same load. No run had a violation or a failed recovery, and the generator's p99 lag was under 5 ms.

## Who wakes, and why

A trace of every turn of the vault's loop, before any change. Each cell is turns a second × µs in the kernel and the policy, for one box. It leaves out sockets, TLS and sleeping.

| first input of the turn | 24 that only follow | 11 with calls | 5 relays | 5 leaders |
|---|---|---|---|---|
| a report and an inventory | 82 × 53 | 78 × 39 | 77 × 36 | 71 × 37 |
| appends | 42 × 119 | 40 × 96 | 350 × 57 | 38 × 90 |
| a sync has ended | 43 × 73 | 42 × 63 | 84 × 54 | 42 × 70 |
| applying, with no sleep before it | 43 × 408 | 55 × 50 | 85 × 257 | 44 × 343 |
| acknowledgements | | | 270 × 24 | 365 × 63 |
| batches | | | | 704 × 30 |
| notices of a commit, with their applying | 12 × 125 | 299 × 128 | 12 × 102 | 7 × 111 |
| requests | | 517 × 44 | | |
| **detours, with every link sound** | | | 39 × 24 | 33 × 19 |

- **A third of the vaults' CPU was the scheduler.** Of some 29,000 samples, 5,300 were in `_raw_spin_unlock_irqrestore` and 4,200 in `finish_task_switch`. We read that as 30 µs to wake another thread and 23 to be woken, in a virtual machine. No function of ours had over 2.2%.
- **Applying is about one core,** at 2 µs a command in every box.
- **Rounds are not split,** as we had thought from a busy machine. A follower syncs 42 times a second and a relay 84, as designed.
- **A sync costs 650 µs and 13 sleeps,** not 440 and 7. That fits three files' syncs with three waits each, and four hops between threads.
- The detours were a leader's notices to itself. It has no link to itself, so they went to a neighbour and back. They are now dropped.

## Naps

A frame for a thread that is not waiting on its socket wakes nobody. So a busy vault's thread sleeps on [a poller of its own](../crates/host/src/nap.rs), which has only the links within its site and those that carry Raft's messages.
Reports, far batches and far notices are read at the next wake-up. A leader needs batches only at its beat, and a box with many calls is woken by them.

There is no nap on a quiet fleet, at a box that does not serve or has only a few calls, or during a handshake or a blocked write. The end of any link ends a nap.
The price is that the first frame on a link that was not urgent, such as an heir's request for a vote, can wait up to 30 ms. So can reports, and the round trips that `status` shows between busy boxes include that.

A test fleet's delay between sites had used the runtime's timers, which cannot end a nap. It now uses the vault's alarm. The delay was 39 ms and up to 2 more, and is now 40 and never less.

## Smaller rounds

A commit needs 23 boxes. The leader's site gives 9, and [half of each other site](a-common-beat.md) 20, so one site can be lost or far at no cost. While all sites are there and equally far, 16 do, and a round feeds a relay and three neighbours.
**This gains nothing on an uneven map,** where [the rule](../crates/host/src/policy/thrift.rs) keeps the larger round. If the rule is wrong, as for the 1.6 s until a silent site is missed, a commit takes one beat more.

## Each change by itself

One build had switches for these, and the smaller rounds were forced. The runs were interleaved, and differ by up to 0.5 cores.

| | boxes' cores | vaults' | their wake-ups a second | journals' | p50, ms | p99 |
|---|---|---|---|---|---|---|
| before | 9.06; 8.52 | 4.13; 3.89 | 30,800; 30,900 | 1.49; 1.38 | 106; 105 | 118; 116 |
| the new loop, with no naps | 8.36; 8.72 | 3.86; 3.98 | 30,300; 30,600 | 1.34; 1.38 | 105; 106 | 115; 116 |
| naps | 8.46; 8.15; 8.49 | 3.50; 3.53; 3.68 | 25,200; 25,600; 24,900 | 1.36; 1.46; 1.36 | 106; 105; 106 | 119; 115; 117 |
| naps and smaller rounds | 7.49 | 3.29 | 24,400 | 1.06 | 104 | 114 |
| naps and a beat of 8 ms | 9.54 | 4.26 | 29,000 | 2.02 | 102 | 114 |

We had expected 0.55 to 0.7 cores of the naps, and got about 0.4. They leave a wrong try's median at 280 ms, and an enrollment's p99 at 200 to 203.
A shorter beat does not buy the p99 here, probably because the boxes' syncs then queue on their one disk.

With naps, syncs that take 5 ms more gave a p99 of 131 ms against 141 before, and a dead site 323 against 328, in one pair of runs.

## All together

"Record the naps, the smaller rounds and the cause of the slow start" ran by turns with the commit before the naps. **Our script lost the waits and the threads' figures,** so only the whole machine's CPU is known, with the generator, the gateways and the fill. No run had a violation.

| CPU seconds | before | now |
|---|---|---|
| 18 s of load, two runs | 356; 356 | 324; 324 |
| 46 s, with slow syncs and a site's death and return | 817 | 727 |
| 18 s on the world's map, where rounds stay large | 432 | 419 |

## Not built

| | why |
|---|---|
| Journal files that are written beforehand | Without a journal, ext4 writes the inode at each sync once its time has changed, so this machine would show nothing. Other file systems may gain. |
| `O_DSYNC` or `RWF_DSYNC` | It spares a system call, and no wait. The lab's slow disks and power cuts act on syncs, so it would also escape them, and seem faster than it is. |
| One thread for the journal and the intent | It spares two hops, or 0.2 cores, and puts a third sync back in series. |
| Boxes beyond the quorum sync every sixth beat | With 20 prompt boxes that is 24 syncs a beat. Turns give 20. |
| Far barriers and notices ride on the bundles | It would add up to three beats to each commit of a wrong try. Naps take their wake-ups, and leave about 0.15 cores of writes. |
| A follower's cost for a wrong try or an enrollment | **Not changed, and not timed.** Applying is spread over decoding, one opening for each attempt, allocation and the tables. |

**What half would take.** Applying, the scrub and the merges are about 1.6 cores whatever the loop does, and 1,700 syncs a second 1.05. That leaves under 3 for all calls and all frames. So the earlier roofline of 1.1 cores for the vaults was too low: it had 1 µs for a command and 10 for a wake-up.

## An independent review

It found no lost wake-up that outlasts the alarm, and no violation. Ten boxes rolled from 0.3.0 and switched to format 7 at 95 calls a second, and no call failed.

**Real processes gave no waits that can be compared.** Fifteen boxes went through pauses, cuts and the death of two sites, with naps and without, but the machine was so full that the generator lagged by up to seconds.
So naps were put into the simulator for a trial: a frame on a link that is not urgent waits for the next wake-up, and no call wakes a box. This is one seed of 45 boxes on the even map, with 2 s for each row.

| p50 / p99, ms | neither | smaller rounds | with naps too |
|---|---|---|---|
| calm | 92 / 99 | 93 / 100 | 93 / 101 |
| one box's syncs take 60 ms | 92 / 99 | 93 / 100 | 93 / 100 |
| one site's syncs take 25 ms | 92 / 99 | **102 / 110** | **102 / 110** |
| one box is paused | 92 / 99 | 93 / 106 | 93 / 106 |
| the longest gap when a leader dies | 290 | 290 | 290 |
| the same when a site then pauses | 640 | 660 | 650 |

- **The rule for smaller rounds does not see slow disks,** so a slow site costs the other sites' commits a beat for as long as it lasts.
- With 15 boxes and a cut link, naps changed the longest gap by −20 to +30 ms, in 16 scenes. With two sites lost it was −30 to +20 in 15 of 16, and one on the world's map went from 370 to 770. With [stale refusals](bugs/stale-refusals-spoil-a-pre-vote.md) mended, it had 370 again, and the seven other scenes of two dead sites moved by 30 ms at most.
- **A test fleet's even map hides some of a nap,** since each delayed frame wakes its sender, which then reads all its links. Its delay has also lost a jitter of 1 ms each way. By the code the mean is the same, and a p99 can gain up to 2 ms a round trip on 0.3.0's. An uneven map's relay treats both builds alike.
- A box that restarts every 5 to 10 s may now remove no files. Before, that took a restart every 5 s.
- The test of a link's end passed without the flag that it was for, and none covered which links can wait. Both are mended. No unit test covers a relay's smaller round, or that a `VaultHandle` rings the bell.

TPM fleets, and smaller rounds on real processes, were not tried. The ten seeds of 45 boxes under random faults did not finish.
