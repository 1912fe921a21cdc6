# The last checks of 0.4.0

An independent review, which wrote none of the code, listed what the requirements and the manual promise. It recorded every call to fleets of 45 real boxes under faults, and had each record judged. [The check before](promises-checked-after-0.3.0.md) had no fleet of that size, no real disk and no release build.

**No run showed a lost key, a lost or extra guess, or a wrong answer.** On the final code the frozen audit passed, and so did the whole soak on a real disk.
**Five runs failed.** Two causes are in the vault, and both are open: [slow mending](#a-whole-site-with-the-same-damage), and [rival writes](#rival-writes-while-leaders-keep-pausing). The others were a lack of CPU and a test's link.

## The runs

*Earlier* is "Leave alerts on the machine's own room out of the test of a calm fleet". *Final* is "Say what the review of the lapse inferred". Between them a box changed only in its rule for announced moves.
All were release builds on stand-ins, with 80 ms between sites. The boxes shared one virtual disk, with ext4 and no journal. The machine was virtual too, and when others kept it busy its host took up to 84% of our cores' time.

| run | code | cores | what | calls | owed | faults | result |
|---|---|---|---|---|---|---|---|
| A | earlier | 8 | the frozen audit, seed 1 | 87,114 | 42,340 | 106 | passed |
| B | earlier | 8 | the whole soak, seed 1 | 924,686 | 770,940 | 1,000 | **failed:** 686,415 owed calls, needless closings, memory, and the closing audit |
| C | earlier | 8 | `short_faults partial_cuts one_signing spoiled_marks world_map` | 96,301 | 53,607 | 418 | **failed:** 2 owed calls in the first scene. In the last, 2,806, and the fleet did not come back |
| D | earlier | 8 | the soak with 100 ms more for each sync, seed 2, at a fifth of its load, on 20,000 accounts | 242,266 | 147,469 | 1,000 | **failed:** 119,301 owed calls, and needless closings |
| E | earlier | 8 | `world_map`, with a log of its link | 26,423 | 23,279 | 5 | **failed:** 1,214 owed calls |
| F | earlier | 8 | `unread_restarts unread_rot` | 45,578 | 31,177 | 41 | **failed:** 18 boxes of `unread_rot` did not serve in 60 s. No owed call failed |
| G | final | 8 | the frozen audit, seed 2 | 96,604 | 48,071 | 120 | passed |
| H | final | 20 | the whole soak, seed 1 | 1,643,763 | 775,828 | 1,000 | passed |

Runs A and G also pass with the tool's stalls taken out of their records. Runs C and F were cut short, and lack the closing audit of every account. A soak's owed calls include those that its generator dropped.
Seven shorter runs traced the failures, and are below. None had a violation.

**Run H** repeated run B's seed, load and limits. Its slowest owed call took 2.5 s. Of the 169,898 calls that were not owed, 13,899 failed, and the generator had dropped 13,789 of those for lack of sockets.
The three reopenings took 2.7 to 4.5 s. Of 485 starts, 3 took over 5 s to a vote. A sync of a journal took 1.9 ms in the median second. The largest box grew from 172 to 199 MiB beside its bounded tables, and 242 were allowed. The host took under 1% of the time.

**Boxes did nap.** Every 2 s we looked at which system call each vault's thread was in. Up to 42 of the 45 were in the nap's poller at once in run G, and some were in 149 of run A's 211 looks.
Boxes logged 1,642 bypasses in run A, 4,289 in C and 2,046 in G. Nothing shows from outside whether a round was a smaller one.

## The promises

| promise | how it was checked | result |
|---|---|---|
| 1, 2, 3, 7: ten guesses, no fewer, a lock is for good, the exact key | Each account's calls must have an order that fits a model. | held in all runs, on over a million accounts |
| 4: commit before compare | No verdict comes sooner than a round trip. Timing was not tested. | held |
| 5: acknowledged means safe | The same model, through power cuts, wipes and old disks. | held, in the starved runs too |
| 5: any majority serves everyone | The owed calls. | held in A, F, G and H |
| 6: no majority, no answer | 569 calls that began and ended with no majority. | held |
| 8: nothing to test offline | Packets, files and logs were searched for passwords, keys and names. | held in A, E and G |
| 9: no way in; 10: floods | Old disks alone must not open the vault. A flood of 1,500 calls a second. | held in A and G |
| Two syncs lose nothing in a power cut. | `spoiled_marks`: 6 cuts, and 253 spoiled blocks of marks. | held |
| One signing outlasts a restart. | `one_signing`: 6 orders. | held |
| A broken link is bypassed, and a lost leader replaced, while boxes nap. | `short_faults` and `partial_cuts`. | 2 calls failed |
| Restarts that do not overlap never close the vault. | `unread_restarts`: up to 22 boxes lose power as soon as the last wave serves, at times with one box whole or none. | held. Nine waves served after 1.0 to 3.6 s |
| A damaged box is mended from its peers. | `unread_rot`, and the soak. | slow, if its whole site has the damage |
| Three sites serve on the world's map. | `world_map`, and `bench`. | held under `bench` |
| The vectors pass their audit, and no journal gets ten minutes old. | Over 5,000 looks. No fault was planted, and restarts kept journals young. | held |
| Memory and open files stay bounded. | The soak. | held in H |

## What failed

### The soak does not fit eight cores

The manual said that it did. Run B tipped over in its third second, before any fault, and then served nobody for 16 s. In the storm 368 of 482 starts took over 5 s, and one 108. So restarts overlapped, and the vault closed again and again. Two reopenings outlasted their 100 s.
Afterwards it opened and served, but 29,248 accounts of the closing audit had gone unanswered by then. The largest box grew from 189 to 347 MiB.

We first blamed the 5 GB of images that the soak copies just before it begins. That was wrong, or needless. Each row is the soak's calm alone, with no images. A power cut that is planned for later is enough to load the library that notes every write.

| | cores | the library | boxes' cores | p50, ms |
|---|---|---|---|---|
| earlier | 8 | yes | 5.2 | 1,570 |
| 0.3.0 | 8 | yes | 5.4 | 1,270 |
| final, after 500,000 enrollments | 20 | yes | 7.6 | 99 |
| final | 20 | yes | 10.7 | 110 |
| final | 20 | no | 3.9 | 95 |

**Up to two thirds of the boxes' CPU is the test's own.** The library makes and removes a file for each sync. The journals' threads then spend 1 to 9 cores in Linux, mostly on locks, against 0.5 without it. We take that for ext4's search for an inode, since `recently_deleted` is among the busiest functions.
That would also explain why run H's first calm took 14.9 cores and its last 6.1, and why [an earlier soak on a disk](test-runs.md#the-long-checks-after-the-last-fixes-to-a-box) was slow before any fault. We did not change the library. To empty each note and keep its file should mend it.

**Run D measures nothing.** The host took 24% of the cores' time on average, and the generator was up to 3.8 s late. In its last calm the boxes took 4.8 cores for 300 calls a second, which we did not trace. So slow disks have passed the soak only [on five boxes](a-quicker-start.md#the-soak).

Both runs do show that a fleet with no CPU to spare does not ride out restarts, and closes. It lost nothing.

### The scene's link is too slow for 45 boxes

In `world_map` the fleet served while two sites were dead, and failed as they came back. Every far packet goes through one Python process there. Run E logged it: 15,000 to 25,000 packets a second while all was calm, and at most about 61,000 after the return. It was then up to 1.7 s late, and dropped 8,385 packets.
In run C the host also took 25 to 48% of the time, and round trips reached 9 s. Boxes send more while their links are late, so that lasted.

`bench --map world` has a relay in Rust. With the same two deaths of two sites, at 330 calls a second, it failed none of 19,408 recoveries, and the worst window's p99 was 2.4 s.

### Rival writes while leaders keep pausing

In `short_faults`, a change and a recovery ended `unknown` after 10 s. Each was of an account that was rewritten every 0.7 s.
A write needs all five logs, and the leaders stopped again and again for up to 1.5 s. So writes ended in bursts, about 4 s apart, and those in line waited for several. On accounts with no rivals the slowest change took 5.6 s. This is [the known trouble of rival writes](bugs/a-reset-among-rivals-timed-out.md).

### A whole site with the same damage

In `unread_rot`, boxes with a sound neighbour were mended, and two whole sites were not within 60 s. A box [reads each damaged segment twice for every neighbour](bugs/mending-asks-every-neighbour.md) before it asks another site, and the scene makes a reading take 2 s.
We ran its first part again on the final code, with more patience, to see that this ends. The damage then fell on one segment, not two, and the last box served after 51 s. The rest of that scene did not run on 45 boxes.

## Read, with no finding

- **Marks and power cuts:** the three blocks, the order of a start's writes, the intent beside a TPM's advance and last write, the journal's job, and a new file's two syncs.
- **Elections and pauses:** pre-votes and their forgotten refusals, yielding to a rival, the early swap, abstaining, naps and their alarm, bypasses and the relay's rounds.
- **Presence:** the census, the check, marks of doubt, tidying, and what a rotation or a change of seats may count on.
- **The count:** tags and anchors in `judge`, pardons and copies.

The rule for announced moves was not read.

## Not checked

TPMs, boxes on separate machines, peak load, an upgrade, a rotation or a resizing on 45 boxes, the stories with hostile phones and gateways, moves between fleets, `Backup`, any client but Rust's, and timing before the commit.
Of `verification/faults`, only the scenes above ran on 45 boxes, and none to its end on the final code. The whole soak passed once, with one seed.
