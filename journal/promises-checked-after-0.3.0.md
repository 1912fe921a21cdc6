# The promises, checked after 0.3.0

An independent review, which wrote none of the code, listed what [the promises](../docs/promises.md) and the manual now say. It recorded every call to real fleets under faults, and had [the frozen judge](../verification/promises/README.md) check each record.
It wrote twelve [scenes](../verification/faults/README.md) for the places where this round's mechanisms meet.

**No run showed a lost key, a lost or extra guess, or a wrong answer. But every run in the table failed:** four owed calls were not served, and some answers came late. [Those are below.](#what-failed)

## The runs

Each made about 200 calls a second, with 80 ms between sites. Boxes had stand-ins, and their disks were in memory. Two to five fleets shared six full cores. So the tool itself often stalled, for 63 s of 875 in run C, and no service is owed then.

| run | boxes | programs | scenes | calls | owed | faults | result |
|---|---|---|---|---|---|---|---|
| A | 5 | 0.3.0, upgraded to `dc6ddb20` | all of `--upgrade-to` | 163,399 | 98,977 | 259 | **failed:** 3 late answers |
| B | 5 | `dc6ddb20` | `unread_rot unread_restarts unread_rotation` | 103,343 | 54,474 | 60 | **failed:** 4 late answers |
| C | 15 | *earlier* | `one_signing spoiled_marks unread_restarts short_faults` | 120,577 | 53,034 | 265 | **failed:** 6 late answers. It was cut short |
| D | 5 | *earlier* | `unread_resizing lost_pages unread_rotation lost_pages` | 129,715 | 52,011 | 55 | **failed:** 5 late answers, and one check of effort. We stopped it after its last scene |
| E | 5 | 0.3.0, upgraded to *last* | `roll back_and_forth half_upgraded storm roll new_format retyped` | 79,064 | 44,618 | 88 | **failed:** 1 owed call |
| F | 5 | *last* | `lost_pages unread_rot unread_rotation` | 131,237 | 63,144 | 40 | **failed:** 20 late answers |
| G | 5 | *last* | all of the frozen tool's, with a third of its flood | 79,647 | 46,025 | 68 | **failed:** 1 owed call, and 77 late answers |
| H | 5 | *last* | `slow power_cut rollback`, with fewer fleets beside it | 16,235 | 8,972 | 17 | **failed:** 2 owed calls |

*Earlier* is a debug build of "Record why calls are not gathered, and what a follower pays". *Last* is one of "Forget refused pre-votes, which may answer an earlier request".
Runs C and D lack the closing audit of every account, and the search of the files for secrets.

## The promises

| promise | how it was checked | count |
|---|---|---|
| 1, 2, 3, 7: ten guesses, no fewer, a lock is for good, the exact key | Each account's calls must have an order that fits a model. | 54,801 accounts |
| 4: commit before compare | No verdict comes sooner than a round trip. Timing was not tested. | every verdict |
| 5: acknowledged means safe, and a majority serves | The same model, and the owed calls. | above |
| 6: no majority, no answer | Calls that began and ended with no majority. | 277 in run G |
| 8: nothing to test offline | Packets, files and logs were searched for passwords, keys and names. | all runs but C and D |
| 9: no way in; 10: floods | Old disks alone must not open the vault. A flood of 500 calls a second strikes seven accounts. | run G |
| A present box votes, and is no copy. | `unread_rot`, `unread_rotation` and `unread_resizing`: most boxes have the same rotten pages, and the last sound disk is wiped once they are whole. | 6 scenes |
| Restarts that do not overlap never close the vault. | `unread_restarts`: 7 of 15 lose power as soon as 7 others serve again, at times with no box whole. They served after 3.6 to 5.7 s. | 27 waves, in runs A to C |
| One signing outlasts a restart. | `one_signing`. The case that was mended, in which only one box has opened a copy, was not aimed at. | 6 of 6 |
| Two syncs lose nothing in a power cut. | `spoiled_marks`: unsynced writes are lost or torn, and a block of marks is then spoiled. Half of the cuts had both releases. | 12 cuts, 113 blocks |
| Elections and bypasses keep service. | `short_faults`. Boxes logged 1,050 bypasses in run C. Whether they napped was not recorded. | 120 faults |
| A roll from 0.3.0 fails no call, its apps keep working, and there is a way back until format 7. | `roll`, `back_and_forth` and `new_format`, with the phones of 0.3.0. `fleet restart` did not drive the waves. | 4 rolls, 9,804 strict calls |
| A typo is charged once. | `retyped`: the command is killed at any moment, and run again until a verdict shows. | 20 people, 1,268 killed commands |
| The vectors pass their audit. | Each healthy box was asked every 5 s. The machine has IFMA. No fault was planted. | over 2,000 looks |
| An erased record leaves in ten minutes. | **Hardly.** No journal was ten minutes old, but restarts kept them far younger. Of three fleet tests that decrypt the files, two passed, and one failed in its set-up. | |

## What failed

**Rival writes on slow links.** In `slow`, three changes ended `unknown` after 10 s, in runs G and H. Each was of an account that several devices kept rewriting.
It is no regression. With that scene three times over, and the three fleets side by side, 0.3.0 failed 3 such calls, `dc6ddb20` 3 with a recovery among them, and *last* 0. It was not traced, and may be [the known trouble of rival writes](bugs/a-reset-among-rivals-timed-out.md).

**One owed `status` was refused as busy,** in the closing audit of run E. The median call then took 1.2 s. The fleet test `a_locked_record_leaves_the_blocks_…` failed in the same minutes, when one of its first enrollments heard `the vault is busy`. It passed when run again, in 271 s.

**Late answers.** `batch` answered 115 calls more than 2 s after their deadlines, and some over 5 s after. Three came from the `batch` of 0.3.0.
Those that we looked at began just after a stall of the tool, in the rush after a reopening, or as a scene sent hundreds of calls at once. In one such second `batch` was given 792 calls, and answered 33. Run H repeated the two scenes in which run G had 77, and had none. That points to a client with no CPU, and does not prove it.

**Run C** had a box stopped by a SIGTERM from outside the run. Its fifth scene then killed seven more of the fifteen, and the vault closed, as it must.

**In run D** no account of `unread_rotation` was refused. That draft spoiled two pages, which had about three of them. It now spoils one page in 16.

## Why `lost_pages` refused nobody

[That run's](test-runs.md#the-long-checks-after-the-last-fixes-to-a-box) record is gone, and eight runs of the old scene did not repeat the failure. They refused 10, 10, 2, 4, 2, 16, 8 and 9 accounts. So this is a likely cause, and not a proved one.

The scene waited 35 s, and spoiled pages 5, 37 and so on of each segment. Listings of the disks showed three ways in which that misses:

- **A replaced segment is still there,** and the store reads a lost row from it if it can. Three grown fleets had such files, and refused 2, 4 and 2 accounts, where about 7 were expected. At that rate one run in 15 refuses none. The failed run had a grown fleet.
- **Slow commits make a slow sweep.** With syncs of 300 ms, one of two partitions had not been folded since the last enrollments. With 700 ms a log gained as few as 421 entries, and a row stays in memory for 1,040.
- **Logs split** after many reopenings, and a segment of five pages has no page 5. We saw eight partitions of 13 pages, and none smaller.

In each the vault gives the right key, so the scene was wrong. It now waits until every partition has been folded a window later, and until the replaced segments are gone. It spoils one in 32 of the log's pages, counted across its segments.
It has twice the accounts, and still demands that some are refused and at most 40. It refused 11, and a draft with the same waits 19 and 9.

## Read, with no finding

The naps and the driver's loop, a new file's two syncs, the three blocks of marks, the quick swap of a seat, the spent order's supplier, bypasses, the check and tidying, and `fleet restart`.

## Not checked

TPMs, real disks, 45 boxes, a release build of today's code, peak load, hostile hosts and gateways, moves between fleets, `Backup`, any client but Rust's, AVX2, timing before the commit, and a `new-chip` order beside unread disks. The older scenes of `verification/faults` did not run, but for `resizing` and `lost_pages`.
No new scene ran more than four times, and none is in CI.
