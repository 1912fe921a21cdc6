# Every scene, on 0.4.0

[The last check](promises-checked-after-0.3.0.md) failed every run, on crowded cores, and left most older scenes out. This one ran every scene and probe of [`verification/faults`](../verification/faults/README.md) on release builds. It was an independent review, which wrote none of the code. [The frozen audit and the soak](the-last-checks-of-0.4.0.md) ran beside it.

**No run showed a lost key, a lost or extra guess, or a wrong answer.** On the final code every scene passed, though the stories' flood needed a run of its own, and three probes failed on crowded cores. Earlier runs failed on service, or on the tool's own faults. [Each is traced below.](#what-failed)

## The runs

Each made about 200 calls a second, with 80 ms between sites. Disks were in memory. Each fleet had cores of its own, but for run 23 and the last probes. The machine was a virtual one, whose host at times took most of them away: that is *steal*. The tool then stalls, and the judge owes no service. So records with stalls were judged again without them, but for run 10 and those of `slow`, whose failed calls we counted directly.

*Before* is "Leave alerts on the machine's own room out of the test of a calm fleet". *Final* is "Say what the review of the lapse inferred". Of the product, only the rule for an announced move differs between them.

"`a` to `b`" is a stretch of the tool's first table.

| run | scenes | programs | boxes | cores | seed | calls | owed | faults | stalls | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `partial_cuts` to `amendments` | *before* | 15 | 3 | 101 | 74,583 | 62,120 | 37 | 0 | passed |
| 2 | `new_chip` to `world_map` | *before* | 15 | 3 | 102 | 48,022 | 27,813 | 27 | 20 | passed |
| 3 | `resizing` to `lost_pages` | *before* | 15 | 3 | 103 | 126,485 | 87,330 | 76 | 6 | passed |
| 4 | `early_answers` to `rotation` | *before* | 15 | 3 | 104 | 102,328 | 69,982 | 62 | 15 | passed |
| 5 | `spoiled_marks` to `retyped`, `unread_restarts` | *before* | 15 | 3 | 105 | 111,793 | 71,727 | 274 | 6 | passed |
| 6 | `unread_rot` to `unread_resizing` | *before* | 15 | 3 | 106 | 120,269 | 83,706 | 50 | 4 | **failed:** deadline 1 |
| 7 | `--chip tpm` | *before* | 5 | 2 | 109 | 19,796 | 8,827 | 24 | 0 | passed |
| 8 | `--upgrade-to` | 0.3.0 to *before* | 5 | 2 | 108 | 144,793 | 93,259 | 265 | 16 | **failed:** deadline 71 |
| 9 | `slow` three times, `power_cut`, `rollback` | *before* | 5 | 2 | 107 | 24,377 | 16,956 | 19 | 0 | **failed:** changes 1 |
| 9a | `slow` four times | *before* | 5 | 3 | 111 | 21,634 | 14,943 | 6 | 27 | **failed:** changes 3 |
| 9b | `slow` four times | 0.3.0 | 5 | 3 | 111 | 21,020 | 11,935 | 6 | 67 | passed |
| 9c | `slow` four times | *before* | 5 | 3 | 112 | 22,034 | 19,277 | 6 | 0 | **failed:** changes 1 |
| 9d | `slow` four times | 0.3.0 | 5 | 3 | 112 | 21,951 | 19,192 | 6 | 0 | passed |
| 9e | `slow` four times | *before* | 5 | 3 | 113 | 21,578 | 16,752 | 6 | 2 | passed |
| 9f | `slow` four times | 0.3.0 | 5 | 3 | 113 | 20,860 | 8,124 | 6 | 35 | passed |
| 10 | `--stories 4` | *before* | 15 | 5 | 110 | 147,489 | 77,618 | 64 | 131 | **failed:** dark 7, effort 15, flood 662 |
| 11 | `unread_rotation`, `world_map`, `lost_answers` | *before* | 15 | 5 | 114 | 61,731 | 38,069 | 21 | 0 | passed |
| 12 | `--stories 4` | *before* | 15 | 8 | 110 | 158,695 | 95,120 | 64 | 58 | **failed:** timetable 2 |
| 13a | `slow` 16 times | *before* | 5 | 4 | 116 | 73,933 | 67,588 | 18 | 0 | **failed:** changes 6, rivals 2 |
| 13b | `slow` 16 times | 0.3.0 | 5 | 4 | 116 | 73,953 | 66,356 | 18 | 1 | **failed:** changes 4 |
| 14 | `unread_rotation`, with four times the damage | *before* | 15 | 3 | 115 | 45,370 | 21,397 | 15 | 14 | passed |
| 15 | `--stories 4` | *final* | 15 | 8 | 210 | 156,522 | 101,202 | 64 | 40 | **failed:** effort 3 |
| 16 | `--chip tpm` | *final* | 5 | 4 | 209 | 20,096 | 8,486 | 24 | 0 | passed |
| 17 | `--upgrade-to` | 0.3.0 to *final* | 15 | 6 | 208 | 144,964 | 97,164 | 364 | 0 | passed |
| 18 | `partial_cuts` to `amendments` | *final* | 15 | 4 | 201 | 74,068 | 61,279 | 37 | 0 | passed |
| 19 | `new_chip` to `world_map` | *final* | 15 | 4 | 202 | 47,768 | 30,565 | 27 | 2 | passed |
| 20a | `resizing` to `ragged_pages` | *final* | 15 | 4 | 203 | 79,600 | 53,662 | 68 | 9 | passed |
| 20b | `lost_pages` | *final* | 15 | 4 | 212 | 48,292 | 24,422 | 13 | 0 | passed |
| 21 | `early_answers` to `rotation` | *final* | 15 | 4 | 204 | 105,235 | 80,252 | 62 | 0 | passed |
| 22 | `spoiled_marks` to `retyped`, `unread_restarts` | *final* | 15 | 6 | 205 | 114,029 | 74,176 | 275 | 0 | passed |
| 23 | `unread_rot` to `unread_resizing` | *final* | 15 | 6 | 206 | 116,898 | 79,971 | 50 | 3 | passed |
| 24 | `--stories 4`: `flooded_owners` | *final* | 15 | 16 | 211 | 33,865 | 26,621 | 3 | 1 | passed |

All 58 probes held on *before*. On *final* 55 did, and [three failed](#three-probes-on-crowded-cores).

## What failed

### Late answers were the tool's client, and its cores

`batch` makes at most 256 calls at once for each core, and a line's deadline begins with its turn. The judge counts from when it wrote the line. So when an outage holds every call until its deadline, later lines are answered late, on idle cores too.

| run | cores, and so calls at once | late answers | calls that were open as each began |
|---|---|---|---|
| 8 | 2: 512 | 70, in `storm`, with the cores about a quarter busy | 529 to 786 |
| 8 | | 1, under 70% steal | 285 |
| 6 | 3: 768 | 1, in `unread_rotation` | about 800 |

As a direct test, 1,000 lines with a deadline of 3 s went to a fleet that was down. On two cores 512 were answered after 3 s, and 488 after 6. On four, all were answered after 3.
[The limit is deliberate](local-fleet.md), but the manual did not state it. It now does, and the tool's page asks for four cores. The last check's records are gone, so we cannot say how many of its 115 late answers came from this, and how many from a client with no CPU. We saw both kinds.

### Rival writes in `slow` are the product

On five boxes every box leads a log, so that scene slows every link: sites are 340 ms apart, and phones have the poor link. A change of password then takes 3.4 s with no rival. Writes to one account take effect one at a time, about 2 s apart, and the scene keeps up to three in line while the owner recovers. So the slowest 1% reach the deadline. That is [the known limit](bugs/a-reset-among-rivals-timed-out.md), and no fault of the machine.

Run 13 had both releases side by side, on four cores each, with the scene 16 times over. The cores were under half busy, and the tool stalled once.

| on an account that is always being rewritten | calls | p50, s | p90, s | not served |
|---|---|---|---|---|
| `change_password`: 0.3.0, and *before* | 384, 369 | 4.5, 4.6 | 7.3, 7.8 | 4, 6 |
| `replace_key` | 426, 423 | 4.1, 4.1 | 6.8, 7.2 | 0, 2 |
| `reset_password` | 416, 416 | 4.0, 4.1 | 5.7, 5.9 | 0, 0 |
| `recover` | 2,934 each | 1.8, 1.8 | 3.3, 3.3 | 0, 0 |

Four failures against eight could be chance. But this release's p90 for those two writes was 0.4 to 1 s longer in the other quiet pair too, so **it is probably a little slower there.** We did not find why. The other two pairs, 9a with 9b and 9e with 9f, had 25 to 46% steal on one side or both, and compare nothing. In 9b and 9f stalls excused the failures of 0.3.0, and in 9e one of this release's.

### The stories

- **Seven answers "with no majority"** in run 10 were the scene's fault. It declared that time on a timer of its own. The tool stalled, so the time ended 1.4 s after the cut, and all seven answers came after the cut had ended. "End a scene's time with no majority before its fault ends" awaits it inside the fault. The time is 0.2 s longer, and excuses no more calls. A second reviewer read the change.
- **662 calls in the flood** of that run were late or failed. It had five cores, which were full, under 20 to 85% steal. The tool stalled 131 times, for seconds on end, and its flood fell behind, so the scene measured nothing. On eight cores none of 2,170 failed, in two runs, and the slowest took 3.2 s.
- **Two resets timed out** in run 12, in `sent_twice`. Their account was being reset every 0.7 s, and they began under 60 to 95% steal. The known limit of rival writes and the machine both fit, and the record cannot part them. The final run had none.
- **The flood was too weak** for 3 of 15 owners in run 15. Eight cores were full, and the attackers made about 12 calls a second on each account, where they aim for 80. Run 24 had that scene alone on 16 cores. The flood was then three times as strong, and the slowest of the 2,170 calls took 0.6 s.

### Three probes, on crowded cores

The probe `hedge` allows a wrong guess 1.05 charges to the fleet's allowance, before refunds. On *final* its first three phases had 1.305, 1.335 and 1.085. For lack of time we had put it on the six cores of run 23, which were then full. Its generator was 4.8, 4.7 and 1.1 s late in those phases, so they measure nothing. The other three, which came after run 23's load, had a lag of 31 ms at most, and 1.009 or less.

It was then run twice more on *final*. On four cores beside the simulator its generator was up to 294 ms late, and we failed to keep its verdicts. On eight cores of its own all six phases held, with 1.000 to 1.012 and a lag of 45 ms at most.
**We did not repeat it,** so those three phases have passed only on *before*, with 1.016 at most. We take the extra charges for retries that a second lane judged. The check of that run's history found no violation.

### What stalls excused

Without its stalls, run 2 had 281 unserved calls in `world_map`, all around 17 s in which steal was 50 to 80%. Run 11 repeated that scene with no stall, and failed none. Its other excused call, six in run 4 and one in run 6 were late answers under such steal or in a stall. So were most of those in runs 12 and 15, which we did not trace one by one. In run 14 stalls excused 17 calls of the closing audit. In run 20a they excused three late answers, as the tool itself stood still for 6.7 s. The other final runs pass without their stalls.

### A fault that no check judged

Tracing run 6's late answer showed that the whole vault had served nobody for 11 s, in a stretch that the scene excuses. [Damage that all boxes share stops every call for a while.](bugs/shared-damage-stops-every-box.md) It is open.

## What was read

The changes since 0.3.0, against [the promises](../docs/promises.md), [the proofs](../docs/proofs.md) and the changelog.

| what is promised | read | finding |
|---|---|---|
| A typo is charged once, and buys no eleventh guess. | The rule, tags in holds, pardons, copies, refunds and tombstones, a head's bytes, and the phone's anchor | None. An id and a tag each commit to one password, and a hold's tally never changes before the lock. |
| A box behaves by the format in force. | Each use of format 7 in the ledger and the calls, while logs switch at different times | None. The manual said that format 5 leaves epoch 0 only on an order, but this release leaves it by itself. The manual is mended. |
| No order undoes a move on TPMs. | Parking, dating, the floors, vouchers, and the final build's withdrawal | [A purge can blank the copy that an order brings back,](bugs/blank-outlives-a-rollback.md) with an app of 0.3.0. It widens a known issue, and was not staged. |
| The vectors give no wrong point, and the identity raises no alarm. | The audit, the encoding, the fallback, and the library's path | None. The field's arithmetic and the trace were not read. |
| An erased record leaves in ten minutes. | Purges of kept and loose blocks, rescues, and what a start lists | Nothing beyond the known issues. |
| `Backup` never loses a key. | Its state, tries and passwords, in Rust | None. |

Only the reading of the journal's frames has changed in `migrate/`.

## Not checked

Real disks, 45 boxes, peak load, AVX2, hostile hosts, moves between fleets, `Backup`, any client but Rust's, and timing before the commit. TPMs were in software, on five boxes.
No scene decrypts a disk, so the erasure in ten minutes rests on the reading and on the project's own tests. Even in run 24 the flood had only about 32 calls a second on each account. Each scene of the tool's own ran on both builds, with another seed. `slow` on five boxes did not run on *final*.
