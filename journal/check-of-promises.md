# The check of the promises, after the fixes

An independent review, which read only the promises, the documents and `--help`, ran three tools against the fixes as they came in: the frozen
[check of the promises](../verification/promises/README.md), [further scenes](../verification/faults/README.md) with the faults behind the known bugs, and [the older audit](fewer-tools.md).
Every run is below, and no limit, timing or workload was changed. All shared one machine of 32 cores with much other work. *Load* is its load average, from the least to the most that was seen.

The findings and the first tables end at 9932876. [The later runs](#the-later-runs) are of 23c7c7d, 5277056, c8f0508, e3c3a5a, 4eab6a9, 66d9075, 025ebe6, 3b6fd01, 58af114 and ce35fd4. [The next](#after-the-new-store) follow 0.1.0, and [the last](#after-epochs-events-and-early-answers) end at d3641fc.

## What they found

**No run on the fixed code showed an eleventh guess, a guess lost or a lost write. One showed a wrong answer,** which is the fourth finding, and is mended at 9932876. Most runs still fail, on service, which is promises 5 and 7.

1. **Calls on an account that other devices keep rewriting are not always served.** These are the checks `changes`, `rivals` and `rewritten`, and they need no fault. At 41d85ba the loser of a race ended as `unknown` within a second.
   From 7bfa74d there are about a tenth as many: `change_password` runs to its deadline, `replace_key` is `refused` after some 3 s, and on slow links a recovery with the right password is now and then `refused` after 9 s.
2. **For one minute at a load of 250 to 650, three separate fleets at 41d85ba all failed calls with a healthy majority** (`serve`). So the machine was the first cause. But in the two whose logs were read, the leaders offered their logs to another box
   every 2 s throughout, and hardly any was taken over. The review could not tell from outside whether that made the outage worse.
3. **The older audit found calls unserved in all three of its runs with faults at 7bfa74d.** In `rough.py`, 70 of the 71 began while one site and eight disks, and then three leaders, were slow. In `local.py` most began within a few seconds of each other, among pauses and wipes.
   The recorder itself was short of CPU: three quarters or more of its raw client's attempts ended before a proof was sent, so `doctor.py` had no case for one or two of its 35 lies, and failed. The cause of the unserved calls is not shown, and they count as failures.
   At cdee6b7, with a quarter of the load, they did not recur. Both the code and the load had changed. At 76b85cf, at a load of up to 175, one call was unserved, and it raced another write.
4. **After a reopening, a try under another account's ticket can hear `locked`.** `rough.py` met this once at 76b85cf, and counts it as nine violations, since the account named in the try was served afterwards.
   It can be repeated at will, at 41d85ba and cdee6b7 too: take a ticket for account A, delete A or spend its guesses, reopen the vault, and send under that ticket a try that names account B.
   The answer is `locked`, which is true of A. Before the reopening it is `invalid`, as [the protocol](../docs/protocol.md) says. Right and wrong passwords hear the same, and B keeps its ten guesses.
   Only a client that breaks the protocol sends such a call. It is [mended](bugs/borrowed-ticket-hears-locked.md) at 9932876.
5. **Under an erased account's own old ticket, a new try hears `no_account`,** at 76b85cf and 9932876 alike. Section 7 of the protocol says `again` there, though its rule 4 for clients expects `no_account` to a `finish`.
   The answer is true, and the same for right and wrong passwords, so the review takes the sentence in section 7 to be incomplete. That sentence now names `no_account`.

## The runs

`promises` is `verification/promises/run`, and `faults` is `verification/faults/run`, each with `--boxes`, `--seed` and any `--scenes` as shown.

| commit | tool and scenes | boxes | seed | load | calls | violations |
|---|---|---|---|---|---|---|
| 41d85ba | `promises` | 15 | 4101 | 85–650 | 89,574 | serve 391 (all in `storm`, in that minute), changes 190, rewritten 53, rivals 51 |
| 41d85ba | `faults`: `partial_cuts rebuilds lost_in_the_dark slow_disks hung_disks full_disks` | 15 | 4201 | 85–650 | 63,897 | serve 11 (in that minute), changes 142, rivals 19, rewritten 3 |
| 41d85ba | `faults`: `new_chip amendments torn_writes lost_answers dead_name_server lagging_leader` | 5 | 4202 | 85–240 | 39,600 | changes 78, rewritten 8, rivals 5 |
| 41d85ba | `faults --chip tpm` | 5 | 4203 | 250–650 | 25,228 | serve 205, rewritten 40, rivals 30 (all in that minute), changes 26 |
| 7bfa74d | `promises` | 45 | 4102 | 105–225 | 94,446 | changes 13, rivals 8, rewritten 1 |
| 7bfa74d | `faults` | 15 | 4204 | 70–160 | 100,021 | changes 14, rivals 12 |
| 7bfa74d | `faults --chip tpm` | 15 | 4205 | 65–105 | 22,198 | none |
| 7bfa74d | `faults`: `partial_cuts rebuilds slow_disks hung_disks lagging_leader new_chip` | 45 | 4206 | 65–205 | 64,994 | rivals 15, changes 11 |
| cdee6b7 | `promises` | 15 | 4103 | 30–115 | 80,194 | changes 8, rivals 5, rewritten 1 |
| cdee6b7 | `promises` | 45 | 4104 | 30–115 | 84,935 | changes 9, rivals 3, rewritten 3 |
| cdee6b7 | `faults` | 5 | 4207 | 30–115 | 98,215 | changes 14, rivals 10 |
| 76b85cf | `promises` | 15 | 4105 | 40–105 | 82,004 | changes 7, rivals 4 |
| 76b85cf | `promises` | 45 | 4106 | 40–105 | 83,635 | rivals 3, changes 1 |
| 76b85cf | `faults` | 15 | 4208 | 40–105 | 97,850 | changes 10, rivals 7. One, in `slow_disks`, was on an account that is not rewritten all the time, but raced another write |
| 76b85cf | `faults --chip tpm` | 5 | 4209 | 65–175 | 21,115 | none |
| 9932876 | `promises` | 15 | 4107 | 10–80 | 80,762 | changes 7, rivals 1 |
| 9932876 | `promises` | 45 | 4108 | 40–85 | 82,947 | changes 8, rivals 3, rewritten 1 |

The older audit, by the commands in its README. Its 45-box forms were not run.

| commit | tool | load | calls | result |
|---|---|---|---|---|
| 41d85ba | `operator_probes.py`, `charter_probes.py` | 105–200 | | all 42 probes held |
| 7bfa74d | `allowance_probes.py` | 105 | | all 9 held |
| 7bfa74d | `local.py`, 15 boxes, seed 4401 | 110–200 | 36,494 | 48 not served; `hushvault check` passed; `doctor.py` had no case for 2 lies |
| 7bfa74d | `local.py`, 15 boxes, seed 4402, to see whether less load would mend that; the load rose again | 65–205 | 37,011 | 11 not served; `hushvault check` passed; `doctor.py` had no case for 1 lie |
| 7bfa74d | `rough.py`, 15 boxes | 175–225 | 32,764 | 71 not served |
| 7bfa74d | `hedges.py` | 105–175 | 84,326 | passed |
| 7bfa74d | `stalling.py` | 100 | 840 | passed |
| 7bfa74d | `local_flood.py` | 95–160 | 2,170 honest | passed |
| cdee6b7 | `local.py`, 15 boxes, seed 4403 | 25–55 | 35,797 | passed, and so did `hushvault check` and `doctor.py` |
| cdee6b7 | `rough.py`, 15 boxes | 25–55 | 32,438 | 1 not served: a recovery on a rewritten account, as in the first finding |
| 76b85cf | `local.py`, 15 boxes, seed 4404 | 50–175 | 35,839 | passed, and so did `hushvault check` and `doctor.py` |
| 76b85cf | `rough.py`, 15 boxes, seed 4405 | 50–175 | 32,368 | 9 violations from one `locked`, the fourth finding; 1 not served: a change of password that raced `replace_key` on slow disks |
| 9932876 | `rough.py`, 15 boxes, seed 4405 again, after the fix | 50–85 | 32,315 | all 56 answers under borrowed tickets were `invalid`; 1 not served: a try with a wrong password that raced a run of resets, while a site, eight disks and then three leaders were slow |

Two scripts, which are not kept here, tried old tickets on five boxes, before and after a reopening.

| commit | tries | result |
|---|---|---|
| 9932876 | the fourth finding's steps: 16 recoveries under borrowed tickets | all `invalid` |
| 9932876 | 402 recoveries, changes and erasures under borrowed tickets, and 83 under the account's own | all 402 `invalid`; 71 as the protocol says, and 12 `no_account`, the fifth finding |
| 76b85cf | the same, as a control | none of the 201 borrowed after the reopening was `invalid`; the same 12 `no_account` |

## The further scenes can fail

These ran on 565bd16, before the fixes, at a load of 105 to 225. Each also had the races of the first finding, but for the two that did not finish.

| scenes | boxes | seed | calls | what broke |
|---|---|---|---|---|
| `partial_cuts hung_disks lagging_leader slow_disks` | 15 | 4301 | 35,822 | serve: 577 in `partial_cuts` and 261 in `lagging_leader`; deadline 5. **The two scenes with disks showed nothing of their own.** |
| `full_disks` | 5 | 4302 | 27,865 | rejoin 2: the boxes stayed halted |
| `repeated_commands` | 5 | 4302 | 8,797 | cost 14: a repeated change spent a guess |
| `new_chip` | 5 | 4302 | 20,118 | rejoin 1: the new chip was not seated |
| `torn_writes` | 5 | 4302 | 10,440 | reopen 1, rejoin 1: the vault was closed for good, and the run ended |
| `dead_name_server` | 5 | 4302 | 11,032 | rejoin 1: no link was made again, and the run ended |

`rebuilds`, `lost_in_the_dark`, `amendments`, `lost_answers` and `old_files` were not run there. So for those, and for slow and hung disks, a pass is weaker evidence.

## The later runs

Independent reviews ran the same tools, unchanged, after rival writes were made to [wait in line](bugs/writes-that-lose-every-race.md).
**None of their runs showed a wrong answer, a lost write or an extra guess. Seven on that code failed, all on service.**

### At 23c7c7d

These records are gone, so only the results can be given.

| tool | boxes | seed | result |
|---|---|---|---|
| `promises` | 15 | 5101 | passed |
| `faults --chip tpm` | 5 | 5201 | passed |
| `faults` | 15 | 5202 | failed in `slow_disks`: rivals 7, changes 6, serve 4 |
| `local.py` | | | passed, and so did `hushvault check` and `doctor.py` |
| the probes | | | all 51 held |
| `rough.py` | | 5402 | failed: 386 not served, at a load of 97–153 |

A developer also ran `slow_disks` with seed 6001. It gave 16 violations at 4d1ed8c, which is before the line, and 16 at 23c7c7d.

### At 5277056 and c8f0508

These ran one at a time, in this order, on eight cores that were set aside for them. The disk was shared. *Load* is still the whole machine's,
and *disk* is the greatest share of any 10 s in which some task on it waited for I/O. The two runs of 4d1ed8c are for comparison, with the same scripts.

| commit | tool | boxes | seed | load | disk | calls | result |
|---|---|---|---|---|---|---|---|
| 5277056 | `operator_probes.py`, `charter_probes.py`, `allowance_probes.py` | 5 | | 20–80 | 14% | | all 51 held |
| 5277056 | `promises` | 15 | 7001 | 65–95 | 27% | 80,280 | passed |
| 5277056 | `promises` | 45 | 7002 | 70–130 | 56% | 84,078 | passed |
| 5277056 | `local.py` | 15 | 7003 | 75–115 | 12% | 35,828 | passed, and so did `hushvault check` and `doctor.py` |
| 5277056 | `rough.py` | 15 | 7004 | 75–155 | 36% | 32,384 | failed: 1 not served |
| 4d1ed8c | `rough.py` | 15 | 7004 | 130–190 | 26% | 32,346 | passed |
| 5277056 | `rough.py` | 15 | 7005 | 105–200 | 51% | 32,409 | passed |
| 4d1ed8c | `rough.py` | 15 | 7005 | 70–110 | 19% | 32,485 | failed: 1 not served, a reset among resets, while a site and eight disks were slow |
| 5277056 | `faults` | 15 | 7006 | 110–245 | 63% | 102,729 | failed in `slow_disks`: rivals 2, changes 2 |
| 5277056 | `faults --chip tpm` | 5 | 7007 | 125–280 | 52% | 21,314 | passed |
| c8f0508 | `promises` | 15 | 7008 | 105–310 | 49% | 79,848 | failed: rivals 1 |
| c8f0508 | `faults` | 15 | 7009 | 25–105 | 13% | 102,032 | failed in `slow_disks`: rivals 2, changes 1 |

Each unserved call was a write that raced another, and ended `unknown` after 10 s. That was [an open bug](bugs/rivals-outwait-their-deadline.md), and breaks promise 5.

1. **In `slow_disks` the fault is cause enough.** All seven calls began while every box's syncs took 400 ms more. With seed 7006 no leader changed meanwhile, a status took 0.8 s, and each of the two accounts
   finished a write every 3.2 s with three writers waiting. With seed 7009 the load was 35 at the time.
2. **The line does not keep the order in which calls began.** With seeds 7006 and 7008, a write that began later was served while an earlier one ran out of time.
3. **`promises` can fail too.** With seed 7008 a `replace_key` began 2.4 s before the leaders were killed. New ones led 1.1 s after the kill, but the account then finished a write only every 3.5 to 5 s.
   Calls were slow before the kill as well, at a load of 275 to 310. The shared disk is the likely cause, which is not shown.
4. **In `rough.py` old and new code could not be told apart:** each left one call unserved in two runs. At 5277056 it was a change of password that raced `replace_key`, while a site, eight disks and then three leaders were slow.
   The 386 of seed 5402 did not recur. That seed was not run again, and their cause is not known.

`hedges.py`, `stalling.py`, `local_flood.py` and the older audit's 45-box forms were not run.

### At e3c3a5a and 4eab6a9

Another independent review ran these with new seeds, each once. Two ran at a time, each on eight cores of its own. *Load* and *disk* are as above.
4eab6a9 has five more fixes: one to how a box follows orders, and four to the clients.

| commit | tool | boxes | seed | load | disk | calls | result |
|---|---|---|---|---|---|---|---|
| e3c3a5a | `faults` | 15 | 8001 | 20–165 | 35% | 103,065 | failed in `slow_disks`: changes 1 |
| e3c3a5a | `faults --chip tpm` | 5 | 8002 | 5–20 | 3% | 21,026 | passed |
| e3c3a5a | `rough.py` | 15 | 8003 | 40–165 | 35% | 32,456 | passed |
| e3c3a5a | `local.py` | 15 | 8004 | 40–90 | 15% | 35,741 | passed, and so did `hushvault check` and `doctor.py` |
| e3c3a5a | `operator_probes.py`, `charter_probes.py`, `allowance_probes.py` | 5 | | 5–40 | 7% | | all 51 held |
| 4eab6a9 | `promises` | 15 | 8005 | 5–45 | 54% | 79,355 | passed |
| 4eab6a9 | `promises` | 45 | 8006 | 5–45 | 54% | 82,915 | passed |

**The one failure is [the same bug](bugs/rivals-outwait-their-deadline.md), and breaks promise 5.** A `change_password` began just as every box's syncs came to take 400 ms more, and ended `unknown` after 10 s.
Two changes of that account had begun before it. They were served in order, 3.7 s apart, which left it 1 s. A status took 0.8 s, and no box logged anything meanwhile.
`slow_disks` has so failed in all four runs of `faults` on 15 boxes since the line was added.

Only `promises` ran at 4eab6a9, and it does not slow the disks. `hedges.py`, `stalling.py`, `local_flood.py` and the older audit's 45-box forms were not run at either commit.

### At 66d9075

66d9075 has two more fixes: one to [how a box follows orders](bugs/resumed-box-drops-the-order.md), and one to [the clients](bugs/resumed-wrong-is-said-again.md).
An independent review ran these with new seeds, each once, side by side: 15 boxes on eight cores, and 45 on twelve. *Load* and *disk* are as above.

| commit | tool | boxes | seed | load | disk | calls | result |
|---|---|---|---|---|---|---|---|
| 66d9075 | `promises` | 15 | 9001 | 20–60 | 56% | 82,004 | passed |
| 66d9075 | `promises` | 45 | 9002 | 20–60 | 56% | 88,695 | passed |

In each, the judge noticed all 20 kinds of lie. On 45 boxes the tool itself stalled four times, and no call is owed service during a stall.
Only `promises` ran. It does not slow the disks, so these passes do not close [the bug](bugs/rivals-outwait-their-deadline.md). Nor has it a scene aimed at either fix.

### At 025ebe6

An independent tester ran these with new seeds, each once, on four cores that were often full.

| tool | boxes | seed | calls | result |
|---|---|---|---|---|
| `promises` | 15 | 11001 | 83,508 | passed |
| `promises` | 45 | 11003 | 88,057 | failed in `slow`: changes 1 |
| `faults` | 5 | 11002 | 104,091 | failed in `slow_disks`: rivals 1 |
| `faults --chip tpm` | 5 | 11004 | 20,843 | passed |

Both failures are [the same bug](bugs/rivals-outwait-their-deadline.md) again. The tester then made 20 runs with a harness and a checker of its own, about 930,000 calls on 5 to 15 boxes. They mixed power cuts that drop unsynced writes,
damaged files, full disks, wrong clocks, lossy links, amendments, spent budgets and TPMs. Nine passed, and two were aborted for want of CPU, with their last calls unrecorded. Nine failed:

- Two on a stale draft, which led to [a wrong answer of `order submit`](bugs/stale-draft-is-carried-out.md).
- Two on [leaders with lossy links](bugs/unsteady-leaders.md), one on [a network that drops long datagrams](bugs/acknowledgements-end-https.md), and one on rival writes at the last version.
- Three on 1 to 7 late calls, probably for want of CPU. One of them also had five checks refused while the allowance was spent.

No run that ended showed an eleventh guess, a lost write, a wrong key or a history with no linearizable order.

### At 3b6fd01

An independent review ran these unchanged, each once, with new seeds where the tool takes one. Two ran at a time, on seven cores and on nine, while the project's CI ran on the same machine. *Load* is as above.

| tool | boxes | seed | load | calls | result |
|---|---|---|---|---|---|
| `promises` | 15 | 31001 | 35–85 | 79,040 | passed |
| `promises` | 45 | 31002 | 35–85 | 83,567 | passed |
| `faults` | 15 | 31003 | 15–75 | 101,103 | passed |
| `rough.py` | 15 | 31004 | 30–75 | 32,416 | passed |
| `faults --chip tpm` | 5 | 31005 | 15–30 | 20,981 | passed |
| `local.py` | 15 | 31006 | 15–70 | 35,888 | passed, and so did `hushvault check` and `doctor.py` |
| `local_flood.py` | 15 | its own | 50–70 | 2,170 honest | passed, under a fifth of the flood that it meant to send |
| `operator_probes.py`, `charter_probes.py`, `allowance_probes.py` | 5 | | 15–65 | | all 51 held |

**No run showed a broken promise.** Each judge noticed every kind of lie that it was told: 20 in `promises` and on TPMs, 18 in `faults` on 15 boxes, and 35 in `doctor.py`. Two things weaken these passes:

1. **The fleets' folders were in memory,** so a sync took next to no time unless a scene slowed it. That is kinder than the shared disk of earlier runs.
   So the passes of `slow_disks` and `rough.py` do not close [the bug of rival writes](bugs/rivals-outwait-their-deadline.md).
2. **In `local_flood.py` the generator fell behind.** It sent 1,180 hostile calls a second of the 5,997 offered, and dropped the rest itself. It dropped no honest call, and the recorders made their 29,615 attacks on the owners' accounts.
   That is weak evidence for promise 10. The floods of `promises` and `rough.py` also passed.

`hedges.py`, `stalling.py`, the older audit's 45-box forms, `faults` on 5 or 45 boxes with stand-in chips, and TPMs on more than 5 boxes were not run.

### At 58af114

An independent tester ran these with new seeds, each once, on eight cores of a machine at a load of 40 to 230. The disks were real unless the row says otherwise.

| tool | boxes | seed | result |
|---|---|---|---|
| `promises` | 15 | 7101 | passed, 82,575 calls |
| `promises` | 45 | 7105 | passed, 84,754 calls |
| `faults` | 15 | 7102 | passed, 104,107 calls |
| `faults --chip tpm` | 5 | 7113 | passed |
| `local.py` | 15 | 7103 | failed: 1 not served, [a recovery among resets](bugs/recoveries-lose-to-resets.md) |
| `rough.py` | 15 | 7104 | failed: 4 not served, among resets |
| `rough.py` | 45 | 7106 | failed: 1,364 not served. It shared its cores with another run |
| `rough.py`, alone, with its disks in memory | 45 | 7108 | passed |
| `local.py` | 45 | 7107 | failed: 616 not served. Answers were recorded 30 s late, so the cores were probably full |
| `local_flood.py` | 15 | its own | no evidence: it sent 421 hostile calls a second of 5,997, and a quarter of the other recoveries failed, which it does not judge |
| `hedges.py`; `stalling.py`; the probes | 15; 5; 5 | | passed; passed; all 51 held |

Nine more runs had scenes of its own, with damaged disks, power cuts, wrong clocks, lossy links and races. Four passed. Three failed on [lossy links](bugs/lossy-boxes-win-elections.md), and two on races.
Its own checker read the records too, and noticed all 784 lies that it was told. No run showed an eleventh guess, a lost write, a wrong key or a history with no order.

Another tester ran the scene `slow` on five boxes, where it makes every link late. It failed in all three runs, twice on [leaders that stepped down for nothing](bugs/leaders-give-way-to-no-better.md), and once only on rival writes.

### At ce35fd4

An independent review ran these unchanged, each once, with new seeds and real disks.

| tool | boxes | seed | load | calls | result |
|---|---|---|---|---|---|
| `promises` | 45 | 864145 | 75–171 | 84,979 | passed |
| `promises` | 15 | 864115 | 75–171 | 81,077 | passed |
| `faults` | 15 | 864215 | 20–129 | 100,360 | passed |
| `faults --chip tpm` | 5 | 864405 | 81–127 | 21,656 | passed |
| `rough.py` | 15 | 864315 | 81–127 | 9,824 | failed: its recorder crashed, and 628 violations followed |
| `local.py` | 15 | 864515 | 46–106 | 32,442 | failed: likewise, with 390 |

Both recorders crashed on [an answer that a fix had brought](bugs/recoveries-lose-to-resets.md), and lost the calls that were under way. With those calls put back as `unknown`, all but five violations went.
The five are on one account, whose story had a wrong try due at the crash. That would explain them, but is not confirmed.

That answer was then taken out, which is the last change to a box. On that code another independent review ran `rough.py` and `local.py` unchanged, with the same seeds and real disks, at a load of about 20. **Both passed, with no violation.**
So did `promises` on 45 boxes (seed 975145, 86,353 calls) and on 15 (975115, 80,661), and `faults` on 15 (975215, 101,715), at a load of 11 to 121. After that only a message of `order submit` changed.

## After the new store

Since 0.1.0 came folded passwords, bookmarks, shut lanes, gateway keys, batched calls, ballots, resizing and a new store. An independent review, which wrote none of it, ran the frozen check unchanged and added
[eight scenes](../verification/faults/README.md). It read the source only to learn why sweeps were slower than it had set them, and to explain the first failure.
Up to four runs shared six cores, on real disks. Every run is here, in the order of its start. *Stalls* are the tool's own, during which no call is owed service.

| commit | tool and scenes | boxes | seed | load | stalls | calls | result |
|---|---|---|---|---|---|---|---|
| 78fd9ea | `promises` | 15 | 1208115 | 140–240 | 0 | 85,343 | passed |
| 78fd9ea | `faults`: `gateway_keys resizing many_chips world_map` | 5 | 1208201 | 205–240 | 1 | 42,582 | passed |
| 78fd9ea | `faults`, first draft: `lost_pages ragged_pages merges unsynced_blocks torn_writes` | 5 | 1208202 | 135–240 | 5 | 107,816 | **failed:** 1,140 unserved, from `ragged_pages` on. Two faults missed their aim |
| 78fd9ea | `faults`: `merges unsynced_blocks torn_writes lost_pages` | 5 | 1208203 | 135–235 | 5 | 71,767 | passed |
| 78fd9ea | `promises` | 45 | 1208145 | 125–235 | 82 | 113,816 | passed |
| 78fd9ea | `faults`: `ragged_pages`, second draft | 5 | 1208204 | 145–180 | 1 | 23,936 | passed, and so missed the bug |
| 78fd9ea | `faults`: `ragged_pages`, third draft | 5 | 1208205 | 125–160 | 0 | 24,560 | passed, and so missed the bug |
| 78fd9ea | `faults`: `ragged_pages` | 5 | 1208206 | 60–175 | 3 | 33,563 | **failed:** 3,466 unserved, and a box that could not serve alone |
| c4669fa | `faults`: `ragged_pages`, after the fix | 5 | 1208206 | 60–85 | 0 | 24,135 | passed |
| c4669fa | `faults`, all 21 scenes | 15 | 1208215 | 40–230 | 25 | 254,966 | **failed:** rivals 2, in `lagging_leader`. The lost page had none of the scene's accounts |
| c4669fa | `faults --stories 4` | 15 | 1208315 | 70–180 | 263 | 147,503 | **failed** for too little effort in `flooded_owners`. Under a third of calls were owed service |
| a854258 | `faults --stories 4`: `flooded_owners` | 15 | 1208316 | 40–200 | 46 | 28,763 | **failed** for too little effort |
| 2feeb9d | `promises` | 15 | 1308115 | 110–230 | 58 | 94,475 | passed |
| 2feeb9d | `promises` | 45 | 1308145 | 95–230 | 159 | 127,472 | passed, with 237 unserved calls in `slow` that stalls excuse |
| 2feeb9d | `faults`: `full_disks lagging_leader lost_pages merges unsynced_blocks ragged_pages resizing` | 5 | 1308205 | 85–210 | 25 | 123,684 | **failed:** rivals 6, changes 4 and serve 1, in `lagging_leader`; deadline 20 |
| fba23a8 | `promises` | 15 | 1318115 | 105–210 | 67 | 31,931 | stopped halfway, for later code, with no violation |
| 0.1.0 | `faults`, as a control: `full_disks lagging_leader` | 5 | 1308205 | 120–185 | 31 | 12,774 | passed |
| f12b5ca | `promises` | 15 | 1319115 | 85–195 | 9 | 92,763 | passed |
| f12b5ca | `promises`: `kill_leaders edge slow power_cut` | 45 | 1319145 | 110–195 | 42 | 35,506 | **failed:** deadline 2 |
| f12b5ca | `promises`: `slow`, alone on the cores | 45 | 1327145 | 80–110 | 2 | 9,301 | passed |

**No run showed an eleventh guess, a lost guess or a false answer.** Each judge noticed every kind of lie that it was told, but for "no flood at all" in the two runs whose flood was already too weak.

1. **Both failures at 78fd9ea are [one bug](bugs/last-copy-never-offered.md), now mended.** The machine was not the cause: other accounts were served in 0.2 s meanwhile, and the boxes logged that nobody had the pages, though each was on some disk.
   In the first, a later scene then wiped a majority of the disks, since every box said that it was ready.
2. **That bug needs two generations of a segment on the disks,** and boxes that stand on each. The first draft met that by luck. The scene now waits for a fold, and chooses who loses the first page.
   The mend's author first checked it with an earlier draft, which passes without it too.
3. **`sweep_s = 5` does not give a sweep in 5 s.** A sweep is 2,048 committed steps, and took about 30 s. So the first draft's lost page cost no account, and one power cut met no block file.
   The scenes now set 1, wait until a fault has met a write, and spoil a page in each of a log's segments.
4. **`torn_writes` aimed at files that are gone,** `records` and `ledger`. It now tears segments and block files, with sweeps on so that those are written. No limit of it changed.
5. **A power cut finds little to lose.** In seed 1208203, 19 of 21 boxes that lost power lost or tore one or two writes.
6. **`lagging_leader` failed in both its runs on the new code,** which breaks promise 5. [Leaders that lag go later than in 0.1.0](bugs/lagging-leader-goes-late.md), which is open.
   The machine is not the likely cause: most calls took 0.2 to 0.5 s meanwhile, the times agree between the runs, and 0.1.0 was quicker on fuller cores.
7. **Neither flood is evidence for promise 10.** The cores were full, and the generator of `bench` ran 9 and 12 s late. It sent a twelfth of its hostile calls or less, and 2,529 and 9,415 of its own honest ones failed, which the tool does not judge.
   The audit's own owners and bystanders were served. These runs cannot tell a fault of admission from a want of CPU. The flood of `promises` passed each time.
8. **One lost page was too few among 16,000 accounts.** The scene now loses one in 32, with the same bound on refusals.
9. **A box that mends pages logs a senseless estimate,** such as "lacks 0 MB of blocks and segments, and needs about 734250 s more". It was ready 15 s later.
10. **The run on 45 boxes at 2feeb9d says nothing of `slow`.** The tool's delay line owned up to stalls for 15 of that scene's 20 s, and 19 links fell silent.
11. **The 20 calls that missed their deadline by 2 s are put down to the cores.** They came while four runs shared them, 90 to 180 threads waited to run, and the tool itself stalled 19 times. Some had deadlines of 2 to 100 ms, which need no box.
    The two at f12b5ca are alike: deadlines of 1 and 34 ms, between two stalls, while all six cores were busy and 115 threads waited. Stalls covered 19 s of that `slow` too.
    So that scene ran once more, with the cores to itself. Stalls then covered 0.2 s of it, and no call was late or unserved.

f12b5ca has the last change to a box. Neither `faults` nor the whole of `promises` on 45 boxes ran on it.

## After epochs, events and early answers

An independent review, which wrote none of those features, added [six scenes](../verification/faults/README.md) and ran the frozen check unchanged. It read the source of the early answer to aim them, and wrote the fix of the first finding.
The programs were release builds. Up to three runs shared three to fourteen cores. Every run is here, but for one start of `--stories` that could not fetch its library.

| commit | tool and scenes | boxes | seed | load | stalls | calls | result |
|---|---|---|---|---|---|---|---|
| cdb3fa6 | `faults`, first draft: `scopes receipts events` | 5 | 1540201 | 90–290 | 0 | 31,708 | **failed:** sequence 31; scope, cost and order 4 each; receipt 12 |
| cdb3fa6 | `faults`: `rotation early_answers` | 5 | 1540202 | 35–290 | 0 | 70,311 | passed |
| cdb3fa6 | `faults`: `receipts scopes receipts` | 5 | 1540203 | 25–35 | 0 | 26,631 | passed |
| b19d775 | `promises` | 15 | 1547115 | 55–145 | 5 | 87,192 | passed |
| b19d775 | `faults`, the first 15 scenes | 15 | 1547215 | 55–145 | 3 | 119,751 | **failed:** order 1, in `lagging_leader` |
| b19d775 | `faults`, the other 11 | 15 | 1547216 | 15–145 | 3 | 201,973 | passed |
| b19d775 | `faults --stories 4` | 15 | 1604315 | 25–150 | 34 | 162,389 | **failed:** order 1, in `overlaps`; one reset unserved, in `sent_twice` |
| d3641fc | `promises` | 15 | 1611115 | 25–80 | 1 | 82,575 | passed |
| b19d775 | `faults`, as a control: `last_erasures` twice | 5 | 1612205 | 60–80 | 1 | 16,762 | **failed:** order 38 |
| d3641fc | `faults`: `last_erasures` twice | 5 | 1613205 | 70–80 | 0 | 16,873 | passed |
| d3641fc | `promises` | 45 | 1619145 | 25–55 | 0 | 85,055 | passed |
| d3641fc | `faults`: the six new scenes, `lagging_leader slow_disks lost_answers` | 15 | 1619215 | 25–70 | 0 | 119,870 | passed |

**No run showed an eleventh guess, a lost key or a lost write. Three showed a false answer,** which d3641fc mends. Each judge noticed every kind of lie that it was told.

1. **An erasure and the tenth guess could [both succeed](bugs/early-answer-after-a-lock.md).** The frozen check missed that, and so did `early_answers`, which was written to break that very answer.
   It kills and cuts leaders, and few of its races are of that pair. An old scene met the bug by luck. `last_erasures` was written next, and shows it in about one race of ten.
2. **One reset reached its deadline with a majority up, which breaks promise 5 and is not mended.** It went by HTTPS and raced two others, one of which began later and was served.
   A site was losing a fifth of its packets, and eight disks were slow. It is like [an older bug](bugs/rivals-outwait-their-deadline.md), but its cause is not shown, and no test repeats it.
3. **Events were not in the order that was documented.** A write shows at its first commit, so a wrong guess that raced it can follow `erased` or `deleted`. That was so for 31 of 538 accounts. No event was missing.
   The document now says so, and the boxes are unchanged. **The check was loosened to fit,** but only for a guess whose call overlapped that write's.
4. **A typo in a change of password costs a guess under the scope `recover` alone,** where the document said `denied`. The change begins with a recovery, which that token allows. Here too the document and the check were changed.
5. **The failures of `receipts` were the scene's.** Its person ignored "an earlier change has taken effect", and typed the old password.
   It now also kills a run only once that has saved a receipt, since no later run can know of one that died sooner.
6. **The flood of the stories was strong enough this time,** and all 2,170 calls of owners and bystanders were served. On 45 boxes with more cores, the tool never stalled and no call overran.

d3641fc has the last change to a box. The stories and 18 of the 27 further scenes did not run on it, and no further scene ran on 45 boxes or on TPMs.

## After the last fixes

An independent review, which wrote none of the vault, ran both tools with new seeds, and changed neither. `verification/promises` equalled its frozen copy.
The programs were release builds with TPM support. Up to three runs shared twelve cores of a busy machine. The disks were real, but for the first three runs at 6c5cb94, whose folders were in memory. Every run is here.

| commit | tool and scenes | boxes | seed | load | stalls | calls | result |
|---|---|---|---|---|---|---|---|
| d4ee4d5 | `promises` | 15 | 1906115 | 40–245 | 24 | 91,622 | passed |
| d4ee4d5 | `promises` | 45 | 1906145 | 40–245 | 66 | 109,911 | passed |
| d4ee4d5 | `faults`, the first 15 scenes | 15 | 1906215 | 40–245 | 13 | 127,520 | passed |
| d4ee4d5 | `faults`, the other 12 | 15 | 1906216 | 50–205 | 12 | 215,705 | passed |
| d4ee4d5 | `faults --stories 4` | 15 | 1906315 | 80–135 | 16 | 164,677 | **failed:** four resets unserved, in `sent_twice` |
| d4ee4d5 | `faults --chip tpm` | 5 | 1906405 | 80–130 | 0 | 19,673 | passed |
| d4ee4d5 | `probes` | 5, 15 | | 60–135 | | | **failed:** four of 58, all of `hedge` |
| 6c5cb94 | `promises` | 15 | 1927115 | 50–120 | 0 | 83,498 | passed |
| 6c5cb94 | `promises` | 45 | 1927145 | 50–120 | 19 | 88,957 | passed |
| 6c5cb94 | `faults`: `rebuilds lost_in_the_dark lagging_leader dead_name_server early_answers last_erasures events` | 15 | 1931215 | 85–125 | 0 | 104,914 | passed |
| 6c5cb94 | `probes hedge`, as a control, beside no other run | 15 | | 105–130 | | | passed |

**No run showed an eleventh guess, a lost guess, a lost write, a wrong key or a false answer.** Each judge noticed every kind of lie that it was told.

1. **Four resets reached their deadline with a majority up, which breaks promise 5.** 112,493 calls were owed service. The scene and the signs are those of [the open bug](bugs/a-reset-among-rivals-timed-out.md), but no call has a trace.
   Two were among three rivals on one account, and two among ten on another. Three came from the site that was losing packets, and each spent over 4 s on the slow disks. At least one took effect. The tool did not stall meanwhile.
2. **On full cores, a wrong try was charged to the allowance up to 2.16 times, and 1.05 is the limit.** The first four phases had 2.16, 2.05, 1.46 and 1.30, while the generator ran up to 5 s late and 18 honest calls failed.
   In the last two it was under 0.2 s late, and they had 1.00 and 1.01. In the control it was under 0.1 s late, and the most was 1.012.
   So the likely cause is that late answers made phones send copies, which reached other lanes. Each lane charges its copy, and later refunds it. The probe counts before refunds, so **what stays charged in an overload was not measured.** The run's history had no violation.
3. **Stalls excused 17 of the 31 s of `slow`** in the first run on 45 boxes, and 3 of 24 in the second.
4. **Both checks that were loosened before are stricter again.** A typo in a change outside its scope must be `denied`. Only a write that may have taken effect excuses a late event.
   The second came after seed 1906216 began, so its record was judged again, and passed.
5. **[The list of other promises](../verification/other-promises.md) gave a test that is expected to fail as support for N8.** It now names that limit, and one of N27. Every test in it exists. They were not run here.

6c5cb94 has the last change to a box, for [a large takeover after the upgrade](bugs/takeover-too-large.md). No scene makes one, so the runs there show only that ordinary entries are unharmed.
The stories, TPMs and 20 of the 27 further scenes did not run on it, and no further scene ran on 45 boxes.

## After the paired marks and the paced store

An independent review, which wrote none of the vault, ran both tools with random seeds, and changed neither. `verification/promises` equalled its frozen copy.
The programs were release builds with TPM support, and the disks were real. Two to four runs shared six to eighteen cores of a busy machine. Every run is here.

| commit | tool and scenes | boxes | seed | load | stalls | calls | result |
|---|---|---|---|---|---|---|---|
| 6e0c5e6 | `faults --chip tpm` | 5 | 2856458 | about 60 | 0 | 20,850 | passed |
| 6e0c5e6 | `probes` | 5, 15 | | about 60 | | | passed, all 58 |
| 6e0c5e6 | `promises` | 15 | 2975301 | 50–105 | 0 | 83,908 | passed |
| 6e0c5e6 | `faults`, the first 15 scenes | 15 | 5652192 | 20–105 | 0 | 119,377 | passed |
| 6e0c5e6 | `faults`, the next six | 15 | 5159686 | 60–170 | 4 | 106,554 | passed |
| 6e0c5e6 | `faults`, the last six | 15 | 3115715 | 60–170 | 0 | 106,999 | passed |
| 6e0c5e6 | `promises` | 45 | 7200267 | 60–170 | 23 | 91,147 | passed |
| 6e0c5e6 | `faults --stories 4` | 15 | 4835464 | 50–170 | 14 | 158,444 | passed |

**No run showed a broken promise.** Each judge noticed every kind of lie that it was told.

1. **No reset timed out in `sent_twice`,** which had failed in the two checks before. That is one new seed.
2. **A wrong try was charged at most 1.011 times.** The generator was under 0.1 s late, so this repeats the last check's control, and not its failure on full cores. [Copies are still charged in an overload](the-storm-on-the-world-map.md), and then refunded.
3. **Stalls excused no unserved call, and five late ones.** Copies of the three records with stalls were judged again without those lines. One call in `ragged_pages` and four in `flooded_owners` then missed deadlines of 4 to 671 ms by 2.1 to 2.7 s. The tool that timed them had stalled meanwhile.
4. **The stories' floods were at full strength,** with 5,955 and 3,504 hostile calls a second. All 2,170 calls of owners and bystanders were served, and none of the generator's 30,263 recoveries failed.
5. **[The list of other promises](../verification/other-promises.md) named a test that was gone.** It now has its successor, and five new promises. Their tests exist, but were not run here.

Two fixes came after 6e0c5e6, and none of these runs has them: one for [a chip's start after a failed sync](bugs/chip-trusts-the-cache.md), and one for [a site that asks for long waits](bugs/one-site-says-overload-twice.md). No further scene ran on 45 boxes.

## On the final programs

The same review ran both tools again, unchanged and with random seeds, on release builds of e6996f0. That has both of those fixes, and one for a gateway's connections that were reset.
For lack of time, each of three runs was split in two, and each half had its own fleet. All six shared 24 cores and real disks, at a load of 40 to 245. Every run is here.

| tool and scenes | boxes | seed | stalls | calls | result |
|---|---|---|---|---|---|
| `promises`, the first 11 scenes | 15 | 7792610 | 70 | 56,097 | passed |
| `promises`, the other eight | 15 | 5062242 | 2 | 32,426 | passed |
| `promises`, the first 11 scenes | 45 | 7256263 | 32 | 63,814 | passed |
| `promises`, the other eight | 45 | 8963121 | 5 | 40,782 | passed |
| `faults`: `lost_in_the_dark full_disks torn_writes unsynced_blocks` | 15 | 4348120 | 8 | 40,754 | passed |
| `faults`: `rotation merges` | 15 | 7376075 | 2 | 60,663 | passed |

**No run showed a broken promise.** Each judge noticed every kind of lie that it was told.

1. **Stalls excused one unserved call, and one late one.** Copies of the records were judged again without the stalls, and 18,944 more calls were then owed service.
   On 45 boxes, in `slow`, a change of password among rivals ended `unknown` after 10 s, while two that began later were served. The tool stalled for over 8 s of those, but the call has no trace, so its cause is not known.
   In `unsynced_blocks`, a call with a deadline of 256 ms took 3.1 s, across a stall of 3 s.
2. **Only a whole run demands that a third of honest calls be owed service.** Counted from the records, the least here was 47%.

The stories, TPMs, the probes and 21 of the 27 further scenes did not run on e6996f0, and no one fleet went through all 19 scenes of `promises`.

## Not covered

The tools in the repository do not cover the migration from 0.1.0, which [has its own](../verification/released/README.md), a log of many partitions, a TPM's power cut with no warning, spent budgets under faults, amendments of custodians, issuers and releases, hostile hosts, renewals, generations, moves to another fleet, gaps in the feed, or clients other than Rust's.
[A list](../verification/other-promises.md) names the project's own test for each promise that has no check here.
