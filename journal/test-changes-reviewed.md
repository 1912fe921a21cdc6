# Changed fault tests, reviewed

A fault test may be replaced only if it was wrong, by one as strict, and someone else must check that. This review is by
someone who wrote neither the tests nor the changes.

| commit | change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|---|
| `f69d60e` | An enrollment answered `locked` may have made the account. | Yes: it can commit, lose its answer, and be retried after ten guesses. | Yes. It applies only if no enrollment was acknowledged, and its password, key and times must still fit. | Nothing. |
| `08230da` | The simulated client ignores `no_account` once a proof is out. | Yes: the real client does so too. | **No.** A false `no_account` then reached no history. | Each `no_account` and `vacant` is checked at the box, against what any box had shown before the request. |
| `08230da` | The ending waits for all boxes to catch up before it takes a minority away. | Yes, where a clone has taken a seat. | **No.** It waited in every seed, so the blow never met a lagging box. | It waits only if a chip was copied. Otherwise boxes must catch up after the blow. |
| `ebebf0a` | No key is owed once a majority of disks was unsound. | Yes: every copy of a record may be gone. | **No.** It waived the whole audit. | Counts are always owed. So is a key enrolled after the storm, and one that any box can serve. |
| `0784c83` | The storm ends only when slow disks have finished their jobs. | Yes: the fault was still acting. | Yes. Safety is watched meanwhile, and no deadline is longer. | Nothing. |
| `18f2515` | A seeded loop, in place of `stateright`'s random walker. | Yes: the walker panics when asked what it found. | Yes: every invariant in every state. But nothing showed that it could fail, and it missed a missing horizon wait. | 500 more histories choose a kind of step first. A test has the walk find five broken rules. |
| `186fdb7` | Half of the fuzzer's frame seeds must be taken, not all. (`98df879` changed no check.) | Yes, for the new seeds, which come from the fleet's future. | **No.** The old seeds were let off too. | A test demands every past frame, and every later one in its turn. |
| `35dd5f3` | An answer to a proof needs a commit in any log, not in the account's. | Yes: any lane may judge. | **No.** Traffic in another log satisfied it. | See below. |
| `35dd5f3` | The twin run flips a try, not a connection. | Yes: a share now commits to its password. | **No.** It stopped at any log's next commit, and skipped tries that sent no proof. | It runs until that try's own entry has a majority, or else to the end of the storm. |

The vault passed all the stricter checks unchanged: 25,000 seeds of 5 boxes, 1,000 with amendments and 16 of 45. None of them
destroyed every copy of a record, so that one waiver has not been exercised since.

Four later changes, each checked by someone who had not made it:

| commit | change | verdict |
|---|---|---|
| `2cf9e5a` | A leader that hears nobody need no longer outlast a second of silence; one that hears nearly a majority must. | Right, since a review had shown the old demand to be harmful, but loose. **Tightened** to all 20 phases of the timer, the boundary, and recovery in the same term. |
| `a6c9008` | The twins' token keys are copied once, not again for each twin. | As strict: only the set-up moved. A twin could read the file in mid-copy and never start. Under load it failed 32 runs of 390 before, and none of 300 after. |
| `c947542` | A returning site's relay must be back by 3.5 s, where an uncommitted draft had guessed 3.0 and failed. | Looser than the draft, and justified: catching up takes 3.2 s. **Tightened** in `29dabb3` to 3.3 s, with no room for a backlog sent twice. |
| `29dabb3` | That tightening. | Stricter in each of its three bounds. |

## The move to EdDSA and sealed calls

These are the changes since `8f88994`, checked by someone who made none of them. The old tests were not wrong: what they drove is gone.

| test | as strict? | done about it |
|---|---|---|
| The two tests of rotating a key file, now `an_issuer_is_replaced…` and `hostile/issuers.rs` | **No.** The old one showed at every box that the other key was not yet taken, and that the live one worked after each step. The new one asked one box, and its traffic could stop before the amendment applied, so nothing showed the overlap. | Both are asserted at all five boxes. |
| `bad_input.rs` | Yes. The cases of bad HTTP are now the gateway's `junk_gets_a_short_error…`, and tokens have two more cases. | Nothing. |
| Its dropped test, that another request ends an exchange | There is no connection to end. It kept exchanges from outliving their tokens and being finished unranked. Unit tests cover a ticket's expiry and rank, but **a ticket outlived its issuer**. | [The box is mended](six-holes-again.md), with a test on five boxes. |
| `status_counts_down…` | Stricter: all four misplaced rows must be named. | Nothing. |
| `a_restart_goes_no_further…` | **No.** Its box now gets another message, so none was left for a box that does not come back. | The command also kills a box. |
| `a_stopping_box_warns…`, once `…closes_its_port…` | **No.** It lost the closed port, and the bound on how long a caller can hold the box. | A second test keeps calls coming, and demands both. It does not assert that the 4 s ran out, which would race the clock. |
| The dropped test of plain X25519 | Rightly dropped. The charter's switch is gone, and a call has only X-Wing. | Nothing. |
| `a_box_without_a_majority…` | Stricter: a spoiled call shows that no cryptography ran. | Nothing. |
| `an_enrollment_whose_answer_is_lost…` | Yes. The same deadline, result and later recovery. | Nothing. |
| `hostile/wire.rs` | Stricter: replays now reach every vault, and the gateways' links, logs and metrics are searched. Phones are tapped only on datagrams; HTTPS carries the same sealed bytes. | Nothing. |
| `hostile/strangers.rs` | Stricter: it demands `FalseFleet`, where any failure did. | Nothing. |
| `hostile/names.rs` | Yes. | It also tries names that differ only in spelling. |
| `reckless_order` | Yes, but only while no chip is ahead of its box. Otherwise the order would fail for its era, and a test would pass for the wrong reason. | It asserts that. |
| `a_statement_vouches…`, with `gateway_roots` exempt | Justified. The Rust client uses the roots in a connector of its own, Node in a dispatcher of its own, and a browser ignores them. They guard only sealed calls and the pass, which any gateway sees. `strangers.rs` gives a phone the operator's roots. But the test never altered the id, and **the id could be forged**. | The verifier is mended, and `hostile/papers.rs` added. |
| `bench.rs` | Yes. `unreadable` is the same refusal by another name. An island's phones still reach the cut-off box, through its gateway, and `small.rs` keeps the box that is cut from its peers only. Nothing asserts a result for the two new attacks. | The gateway and the box each have a test of a flood with no token. |
| The simulator's cap on the era in `reopen_with_retired_chips` | Yes. One above every chip's era is the most that any box now takes, and it passes every chip's check of eras. False orders still name the last era. | Nothing. |

## The client's tests and the simulator, ported

The client's `tests/failover` gave way to `tests/virtual_time`, and the simulator moved to `crates/sim`. The old tests spoke a protocol
that is gone, so they had to be replaced. Someone who wrote neither compared both with `8f88994`, check by check.

| old check | after the port | done about it |
|---|---|---|
| The key comes past many dead, silent or refusing boxes, and the only live one is found. | **Lost.** At most two sites failed together. | Restored for gateways, in `failover.rs`. **It failed,** and [the client was mended](sealed-calls-reviewed.md). |
| A healthy call stays in its site, a cut-off site is left for good, a stalled call can win, a slow fleet is asked four times at most, `only_box` holds, and a refused enrollment is `refused` at any deadline. | **Lost.** | Restored. |
| A key without the box's proof is not accepted. Every retry is the same enrollment. | **Lost.** | Restored. |
| No later `no_account`, `denied` or `invalid` clears a doubt. | Some of the cases. | All three, at `open` and at `finish`, for tries and enrollments. |
| With no proof sent, the outcome is `refused`. | Kept for hints. For dead and paused gateways `unknown` passed too. | Exact. |
| Losing a site costs 490 to 990 ms. | Stricter by the default way, datagrams: 350 to 550 ms. By HTTPS alone, 1,500 ms. | HTTPS is held to 490 ms for a refusal, and otherwise to 1,060, which is what it takes. **That is still looser** than the old 490 for a dead site, 740 for a paused one and 990 for a hung one, though the site now fails at any point of the try. |
| A box's `retry_after` is obeyed, and a seat above 44 is invalid. | Gone with the protocol. | Nothing. A test bounds what a fleet in trouble is sent. |
| Simulator: wrong guesses never exceed the allowance. | **Looser.** A try was let off once it was listed for a refund, made or not. | Each lane's charges, less its refunds, must also fit its share. |
| Simulator: no key for a wrong password. | The real client's erasures were let off too. | Only its changes of password are. |
| Simulator: commits, barriers, existence, eleven comparisons, the twin run, the ending, and 21 kinds of fault. | Kept, and more added. | Nothing. |
| Simulator: seeds that once failed. | The numbers are kept, but new draws give them other histories. | **Not restored.** They now guard their old bugs no better than other seeds do. [Other guards](bugs-found-by-simulation.md#what-guards-them-now) came later. |

## The tests that now run on either chip

The changes of `ee3c6fa`, checked by someone who did not make them. The run on stand-in files is as strict as before in every row.

| test | change | as strict on TPMs? | done about it |
|---|---|---|---|
| `hostile/rollback.rs` | A copy of a chip includes its marks and the inside of its TPM. | Yes. It demands the same refusal by its words, and that the restored chips then reopen. | Nothing. |
| `hostile/strangers.rs` | Boxes start through the stand-in for measured boot, and the twins get copies of the TPMs. | Yes. Each must answer with its status before it is attacked, so none passes by failing to start. | Nothing. |
| `hostile/wire.rs` | The search need not find the sealing key in the chip's file. | **No.** That was the only proof that it can find a chip's secret. | It must find that key on both chips. |
| `custodians.rs` | Box 0 is killed first, and the retired chip comes back from a copy. | **No.** A box that a bad copy kept from starting would refuse too. | The retired chip's box must be running. |
| Tests that start a box by hand | The same program, through the stand-in, which keeps the process id. | Yes: no check changed. | Nothing. |
| `a_wrong_config_is_explained…` and `hostile/export.rs` | They always use stand-in files. | They do not run on TPMs. Both open a chip in a way that only a file allows. | Nothing. |
| `a_box_without_marks…` | Before it landed, "exactly 3 chips accept" failed, and gave way to lines in three boxes' logs. | The old count was wrong, since a box that has joined the new era looks like one that accepted. But **no:** it no longer asked the chips. | The exact count is back, taken while the two boxes are cut off. The lines are still checked. |

## The reviewers' own edits, the audit and the TypeScript client

Two of the reviews above changed tests themselves, and the audit and the TypeScript client were ported. Someone who wrote none of that read each change beside the old test.

| change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|
| `fa0d86f`: issuers, false names, a restart | No, only loose. | Stricter: five boxes for one, seven names for four, and one more refusal. | Nothing. |
| `962691f`: a stopping box takes no new link | Yes: a port that closed with the process satisfied it. | **It could pass without checking.** Its one assertion ran only if a warning was read before a write failed, and nothing showed that a serving box would have failed it. | The warning must be heard, and the same probe must get a link before the signal. With the box's `abort` taken out, it fails. |
| `d55e2a8`: the client in virtual time | No. | Stricter. It only adds tests, lowers a bound from 1,500 ms to 490 and 1,060, and names one outcome where two passed. | Nothing. |
| `4e1aced`: the simulator's `watch.rs` and `wiretap.rs` | No. | Stricter: a narrower excuse, and one more bound. | Nothing. |
| `2a67bb7`: `check.py` excuses an overtaken change of password. It was changed after a run had failed. | Yes: such a change has sent a `finish`, so it must now be `unknown`. | Stricter for `refused`, which any reason used to excuse. But **two changes that each claimed to be overtaken excused each other,** and one such claim excused all later ones on that account. | A change that says it was overtaken is nobody's rival, and `doctor.py` has the case. On made-up calls the old rule found 0 offences and the new one 2, and a true rival still excuses. **No recorded run has met the new rule yet.** |
| `2a67bb7`: a hint after a proof is `unknown` | Yes: a hint is not sealed, and the protocol no longer promises anything by it. | Looser by just that promise. Such a try may count once. A sealed refusal is still held to no effect. | Nothing. |
| `affa03b`: in `retry.test.ts`, a refusal and a higher version no longer end a doubt | Yes: a gateway can deliver a copy later, or may have done so before the version rose. | Yes. Both demand `unknown`, the first for nine kinds of refusal. Virtual time has the same 10 s, and exact waits. | Nothing. |
| `affa03b`: `locked` no longer waits for a late `wrong` | Yes: every box now answers a counted try's `finish` with its verdict. | Yes, with the next row. | Nothing. |
| `8f64622`: the script of "locked is reported even while a proof is in doubt", changed after it failed | Yes. Its box said `again` for ever about a locked account, and a true one answers `wrong` or `locked` there. The client had just learned to ask. | The outcome is the same, but the old script was dropped, and nothing checked what was sent again. | It must be one copy of the same `finish`. The old script is back, and demands `unknown` and no other proof. |
| `affa03b`: "a key from an older version is never written back" | No. | **No.** It had run the retry loop, and now calls one method, so a session that passed no version would pass. | A case for every client replaces the key between the two halves, on a real fleet. With the check taken out of the TypeScript client, it fails. |

## Refunds and resets in the simulator and the checker

Checked by someone who wrote neither the features nor these changes.

| change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|
| `bc63431`: the two bounds on the fleet's allowance, in `wiretap.rs` and `watch.rs`, leave out tries that were listed with a right password. | Yes: a refunded typo is off the allowance, so honest fleets would break the old bounds. | Alone, no: a listed try is let off even if it is never refunded. With the two bounds on each lane, yes. Its charges less its refunds must fit its fifth, and its refunds cannot outnumber the listed tries that it charged. Those count refunds and do not name them, so a wrong refund can hide behind a due one that was lost. | With a lane that judges one try too many, and the check on the boxes' own figures switched off, 14 of 60 seeds with amendments fail: 13 by the lane's bound and 1 by the watch's. That bug is now planted, as `amended-one-past-the-allowance`. |
| `bc63431`: the watch lets a reset hear `changed` with no attempt in a log. | Yes: a reset makes none. | Yes. It still needs a commit at home that is newer than the request, and the checker demands the right key. | Nothing. |
| `bc63431`: the watch lets a reset hear `invalid`. | Yes: a reset with another key must. | **No.** It needs the same commit, but nothing checked that the key was another: the checker takes `invalid` for no answer. A box that refused half of all resets with the right key passed 500 seeds. | A seed now fails if one version of a record both gives a key out and refuses it. That bug is planted as `reset-refuses-the-right-key`, and 43 of 500 seeds catch it. The checker still passes a false `invalid` in a recorded history. |
| `44e0200`: a reset that heard `locked` may have taken effect. | Yes: it can commit, lose its answer, and be retried after the lock. | Yes. It takes effect only with the record's key and before the lock, keeps the count, and its `locked` must still be true within the call. But its model was changed alike, and no case by hand pinned this. | One history that must pass, and three near it that must not. |

## Fleet tests that raced the clock

No fault, limit or expected answer changed. Someone who did not write `183cda9` read it, and found each test as strict. The first repeats only a
part that refused to start, and histories are appended to. In the second, `restart` says "not safe" only before its command. The third only adds a demand.

| test | the race | now |
|---|---|---|
| `two_machines_drive_one_fleet…` | Both parts had five seconds to start before the common start time. | If a part refuses that time as too soon, which it does before it sends anything, both are given a later one. Any other failure fails, and whatever was sent is checked. A time that is too soon must be refused. |
| `a_restart_goes_no_further…` | Its patience of 3 s, meant for a box that never returns, also bounded the wait for a whole fleet. | The first two commands are repeated while they say that it is not safe, at which point they have run nothing. The last two must still refuse, and the command must have run exactly once. |
| `any_twenty_three_boxes…` | A box counted as knowing that it was in a minority once it was not ready, or was slow to say. | Each must also tell a gateway's link that it has no majority. |

Three limits in real time stay, because they are what is tested: a graceful stop's 4 s, the 10 s in which a recovery must succeed
during a rolling restart, and the lengths of `bench`'s phases and faults.

## Load, old seeds, replication and the soak

Checked by someone who wrote none of these changes, beside `8f88994`.

| change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|
| `090245c`: seeds under load lost their changes of password, after one had failed | Yes. With them back as they were, 5 seeds of 48 failed, and we traced all five. In three, one of the last eight boxes was silenced. In two, boxes were silenced in the 5 s before an outage that needed them, and seven wiped boxes had not all got their seats back. None had a majority that had been connected for 5 s. | **No.** Changes, resets, erasures and deletions no longer met load at all. | They are back. A box is silenced only if no more than seven are away, or within 5 s of it. 48 seeds pass, and 24 of them silence a box, 419 times in all. |
| A scripted phone stays in doubt after a refusal, and ignores what an `Open` then says | Yes: a gateway can forge a hint, or deliver a copy later. | **No.** The checker lets an `unknown` try count, so a box could have charged a try that it had turned away. | Every count and `locked` is checked at the box, against the wrong tries that reached a log and did not get only sealed refusals. It catches `try-id-per-ticket` by itself. |
| Scripted phones share sealed `Open`s and tickets | | Yes. Each call still has its own share, proof and `Finish`. The real client seals its own. | Nothing. |
| `watch.rs` | | Yes. Every old rule is there, and `denied` is excused only for a token that had to be denied. | Nothing. |
| Refitted planted bugs, and `try-id-per-ticket` for `try-id-per-connection` | A connection is gone, and a ticket is what a retry renews. | Yes. Each of the first version's 19 makes the same mistake as before. | Five were run again, and caught. |
| The fuzz targets `gateway-link` and `call`, for `request` and `conversation` | What they parsed is gone. HTTP is now in `gateway`. | Stricter. The bound on the buffer and "no key" are kept. No change may succeed, and a call opens exactly if it was sealed. | Nothing. |
| The seeds that once failed | | **No.** Six of eight old bugs passed 500 seeds. | [A unit test for each](bugs-found-by-simulation.md#what-guards-them-now). |
| `b1e8175`: a returning site has 3.0 s for 3.3, and 55 s of the log for 61 | No. | Stricter. It takes 53, so there is still no room for one backlog sent twice. | Nothing. |
| `11bb71f`: the logs' test fleet uses the real relay | It had a relay of its own, which no box runs. | Stricter. Loads, link speeds and bounds are the same. | Nothing. |
| `11bb71f`: crowded local fleets no longer set `batch_ms` | | The same: they set 12, which is now the default. | Nothing. |
| `2134e47`: the test of BBR marks its link as busy | The rule changed: a quiet link must not take BBR. | Yes. It expects the same changes at the same seconds, and quiet links have a test. | Nothing. |
| `37fe747`: a soak's first calm is 30 s for 15, with five times the accounts | Yes: the logs' bounded memory, filling for the first time, would count as a leak. | Nearly. The storm and the rule are the same, but the spare quarter is of a higher start: by arithmetic, up to 20 MiB more. | Nothing. |
| `34b38d6`: a soak counts only the faults that were applied | Yes. | Stricter. | Nothing. |
| `44e0200`: a reset that hears `locked` may have taken effect | Yes, just as for an enrollment. | Yes. It must still show the right key, and fit an order. | Nothing. |
| `tour.toml` and `scale.toml` | No. They are for measuring, and were rewritten for gateways and the full size. | The tour has more kinds of fault, but a site is lost for 12 s, not 30, and none returns from old disks. The workloads for single faults are unchanged, and the old `scale.toml` is `scale-five-boxes.toml`. | Nothing. |
| `421bba5`: the three tightenings for TPMs, above | No, only loose. | Stricter: each only adds a demand. These were read, not run. | Nothing. |
| `a_custodian_who_keeps…`, whose steps were reordered after a draft failed | The draft is not in the history, so we cannot say. | It has both halves: an honest order is signed, and one that undoes a wrong guess of the same era is refused by its words. | Nothing. |
| `b1a8e4e`: the audit's checker and model learn resets and deletions | No. | Yes. A lock is excused only once a deletion has begun, and service only for the new hostile gateway. Fewer writes count as rivals, and the power cut is still at 132 s. | Nothing. |
| The full soaks ran at a higher CPU priority, after a starved run had failed | The fleet had no fault in force, and no CPU. | The limits, load and seeds are the same, but the conditions are kinder. [The soak's entry](soak.md) says so. | Nothing. |
| `b347462`: four planted bugs are anchored to a line | One no longer built. | Yes. Each plants the same lines. | Nothing. |
| `3c5ad94`: the four tightenings of the section above | No, only loose. | Stricter: fewer rivals excuse a call, and the others only add demands. These were read, not run. | Nothing. |

Someone else then checked this review's own changes, `13d6b18`, `0c718b1` and `bff6167`, and found each at least as strict as what it replaced:
they add faults, checks and tests, and loosen no limit, though drawing outages ahead makes each loaded seed another run.
With no bug, 30 ordinary seeds and 24 loaded ones passed, and 12 of the 24 silenced a box; the bug of `under-load-lost-appends-fill-the-window` still failed 4 of 16.
The check of counts failed 23 of the 30 when a count ran one too high, and 21 when a charged try was answered `again`, and each of the six unit tests failed with its old bug put back.

## Budgets and saved tables in the simulator

| change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|
| `21c2a64` and `0e9c30f`: seeds with amendments also set budgets for writes, and save tables at three starts in ten | No. They add faults. | Yes. No check, limit or deadline was loosened, there is one more check, and other seeds draw the same dice. Seeds with amendments now tell other stories, and 4% of amendments are budgets in place of top-ups. A low budget is not raised for the ending, so such a seed has fewer writes. | Nothing. |
| `verification/planted/run` runs `amended-*` bugs with amendments, and takes "has written more than its budget" as a catch | No. | Yes. Those seeds must first pass with no bug, and a panic still does not count. | Nothing. |

Of seeds 0 to 149, all passed with no bug, 14 caught `amended-enroll-past-the-budget` and 52 `amended-tables-forget-guesses`. We planted five more
for this review, and did not keep them. Tables that forget amendments failed 36 seeds, past versions 12, and the count of changes 2. A change past the budget failed 2.
**A budget that also stops erasures passed all 150,** since the simulator owes nobody an erasure. The fleet's test of the budget fails with it.
The simulator never kills a box in the middle of a saving; unit tests cut the files instead.

## The verdict that nobody sends

With lanes, a right password is answered when its lane rules, so silence from then on says "wrong". The simulator counted only
`wrong` answers, and an eleventh try is answered `locked`. **So it could not see an eleventh guess.** Seeds 0 to 499 all passed with
six pardons, with no pardon check, and with a blocked lane that lets right passwords through. The model of lanes catches the
first two, but shares no code with the box.

The simulator now taps the frames between boxes. It finds each client's proof in the entries, which gives the log and position
that a key must wait for. It also applies the committed entries to ledgers of its own, whose digests must be the boxes'. Before
each attempt it asks the real rule whether the right password would have matched there. If so, and this one does not, that is a
verdict, tallied or not. Eleven on one account fail the seed.

Counting the tries that lanes hold would have been simpler. It would miss the third bug, which compares and holds nothing.
The cost is `crates/core/src/consensus/commit/replay.rs`, behind a feature that only the lab asks for. It reads the frames that it is handed,
and no box calls it.

## Rare catches

Reopening without marks failed 5 of 500 seeds, and so did reading the count before the horizon. The ending now stages both in about
a fifth of the seeds, after the audit, so that no seed's storm changed. Keeping the Raft id used to end in a panic or a frame
turned down, which names no promise; now no id may start twice. [docs/testing.md](../docs/testing.md#planted-bugs) has the figures.

The test of saved tables failed the first time that it ran on TPMs, where a box cannot save them. It now runs on the stand-in chip in both builds, with the same
assertions. An independent check found it as strict. The gap was [closed later](saving-by-turns.md): boxes now save their tables while they run, and the command is gone.

The new tour holds its faults for less long than the old one, and brings no site back from old disks. So the old one is back, byte for byte, as `long-tour.toml`.
It has run once on this version, with 45 boxes on one machine at a fiftieth of peak: no honest call failed, and there was no violation in 533,187 calls.

## The new store, and its neighbours

Reviewed by someone who wrote none of these changes. The restorations in the last column have had no second reader.

| change | was the old test wrong? | as strict? | done about it |
|---|---|---|---|
| `gives-up-records`: a snapshot waits for its chain, no longer for every record | No. The design changed. | **In part.** A box may acknowledge entries, and vote in a reopening, while it lacks older segments. It must report them, and the seat and `/ready` need the same denials. The test fails with the planted bug. | The bug's file says so. |
| `ready-with-holes` | No. | The test fails with the planted bug. But its segments have one page, which opening reads anyway. **Above 256 MB a log the demand is given up:** a start reads a sample, unless it finds a mark of doubt. Neither had a test. | A fleet test damages a middle page of 15 segments. A story tests the mark, and fails without it. No test reaches the sample. |
| `88ce55e2`: a rebuild's comparison leaves out each log's first partition | Yes: an era folds it, so its name changes. | **No.** A quarter of the rows went unchecked. | Its newest old segment must equal a peer's. |
| `disks.rs`: an erased slot is blank at once, became no old file after a sweep | No. The design changed, as the threat model says. | **No.** It deletes where it locked, and reads only names. The kernel's `a_quiet_box_keeps…` still searched files named `records`, and so asserted nothing of the store. | That test decrypts every block and page, and must find the record before and not after. A second does so for a lockout. |
| `disks.rs`: the scrub, damage under a running box, a start from segments | No. | Yes. They age the fleet first, or memory would answer. | Nothing. |
| `a84bd308`, `upkeep.rs`: no bar on restarts for a lost block | No. Memory now writes the block again. | Yes. The box is not whole until then, which bars restarts as before. Counts must outlast a power cut. | Nothing. |
| `small.rs` | | Unchanged. | Nothing. |
| `20c2f2d5`, `broken_box.rs`: the fleet is aged before the break-in | Yes: the rows were in no file yet. | **No.** Ageing drops the blocks and journals that had the victim. | The attacker takes the files from both before and after. |
| `20c2f2d5`: four tests of `assert_no_election` get the usual window | For syncs of 600 ms, yes: a window of tests alone is shorter than their commits, and founding always sets the usual one. | Same limits, seed and demands. But three had their setting changed for no cause. | Those three have it back, and pass. |
| `67d7b41d`: the stories of lost records | No. | Yes, and the check still reads every page. But lost records are counted by partition, so the count need not be exact. A deletion no longer ends the report, since the count is lost with the record. | Nothing. The runbook says both. |
| The kernel's tests of salvage were deleted, and salvage then came back in `653ce818` | No. | **No.** With the use of an entry that came while a snapshot waited taken out, the four stories that we tried passed. | A kernel test, for that entry and for a rival. |
| The tests of saved tables, slots and the double write, and five planted bugs of those, of forks and of orphans | Their mechanisms are gone. | Yes, by the names of their successors and some reading: starts, forks and missing files in `storage/tests.rs`, power cuts in `segments/tests/hostile.rs`, and `orphans.rs`. The bytes that an account takes in memory no longer apply. | Nothing. |
| The tests of closed lanes, and their planted bug | Lanes forget now. | Yes: every lane still declines a locked account. A lockout that a rollback undoes at home alone no longer stays locked; the model demands that only what home lost comes back. | Nothing. |
| `fb0ffe40`, `764e0a52` | Yes, in a set-up: its last entry left nothing to fold. | Yes. No assertion changed. | Nothing. |
| `that_releases_files_stay…`, for the test of the marker | No. | Yes. The marker is among the old files that must stay byte for byte. Those disks must now open nothing, since they are older than the chips. | Nothing. |
| `54ce4f9b`: the frame of an older gateway | Yes: its greeting turns it away, and a test of the port covers unshared versions. | Yes. | Nothing. |
| `54ce4f9b`: the fuzzer's journal frames | Yes: half was an accident of the seeds. | Nearly. It compared counts, so one frame could stand in for another. | Each frame with an entry must be taken. |
| `program.rs` allows `curves`, and ignores proc-macros | For `curves`, yes. | **No.** A macro writes code into the box. | Macros count again, and `stamp` is named. |
| `504f9a73`: the rehearsal enrolls before it picks its start | Yes. | Yes. The load and the demand of no failure are the same. | Nothing. |
| `060a27a5`: the fake fleet compares no random id | Yes. | Yes. Its mark and its box are still compared. | Nothing. |
| `8a62d669`: the kernel may use `std::borrow` | | Yes. It reaches nothing outside. | Nothing. |
| `2ac59e6a`: `must_be_founded_again` | Yes: seat 0's chip is then ahead of every copy, and must refuse. | Yes. It needs that very refusal, a harmed seat 0, and no acknowledged enrollment. | The guide to founding named only a lost chip, and now names the disk. |
| `2feeb9d0`: a list of peers that is too short, in place of one that is too long | Yes: a longer list is legal, since seats can be added. | Yes. The refusal must have the same words, and the test of `fill` keeps every assertion. | Nothing. |
| `2feeb9d0`: `age` waits for one segment in each partition | Yes: it assumed one partition in a log. | Yes. With one partition it demands five files as before, and now one in each log. | Nothing. |
| `2feeb9d0`: the fork's segments are put under the names of those within their partitions | Yes, for the same reason. | Nearly. If the abandoned fork has finer partitions than the true one, no file that the box stands on is replaced, and nothing notices. | `7aee1de7` matches partitions that overlap either way. |

A script then looked for every test that a bug's file names. Those that were renamed or replaced are mended there.
Five bugs have lost some or all of their tests with their mechanism: `saving-stampede`, `torn-block`, `news-names-the-wrong-key`, `partly-done-hides-the-password` and `submit-misleads`.
Two lost a test when reopening changed, and have no direct successor: `detours-speak-for-any-seat`, whose fix is still in the code, and `reopening-drafted-to-fail`.

## From the last TPM tests to epochs and moves

Reviewed by someone who wrote none of these changes, by reading. The changes in the last column have had no second reader.

| change | as strict? | done about it |
|---|---|---|
| `2fb7156b`, `e90748b2`: on TPMs an inexact order may be refused as it is submitted | Yes. That refusal's words are demanded, three boxes must refuse, and no chip may promise the era. | Nothing. |
| `e90748b2`: on TPMs the test of an abandoned fork's record ends at the refusal of old marks | **No, on TPMs.** No record is planted there. Stand-ins run it whole, on the same store. | Not restored: ageing takes restarts, after which a TPM allows no fork. |
| `ac3f2339`: a second signing, if no sound voter has the order's copy | Stricter than 0.1.0's three. But **it excused any seed,** even one in which an honest box lost its copy. | Not yet narrowed. It should need a hostile host, a tampered disk or a box's objection to uncounted chips. |
| `ac3f2339`: 200 seeds that skip the first attacks | Yes. The first 1,000 are unchanged, and all must pass. A rare situation may now be reached by the new ones alone. | Nothing. |
| `7aee1de7`: the host's forgeries | Yes. Each that named something gone has a successor, and `Stored` and `Survey` are added. | Nothing. |
| `ledgers_agree` | Yes. Every box must give five digests, all alike. | Nothing. |
| `torn_writes` | Yes. A kind of file that meets no write is an error. | Nothing. |
| `age` | Stricter: it also waits for a fold in each log, and a window after it. | Nothing. |
| `missing.rs` | Stricter. But the fix that it tests [believed too much](bugs/two-forks-share-an-era.md). | The ledger is mended. |
| The two tests of `seems_to_vote` wait after a link | Yes. The assertions are the same, and a new test covers the wait. | Nothing. |
| The help's groups, the lending rates, the links of a shared fill | Yes. The product changed, and the figures are still exact. | Nothing. |
| `own_change` for `maybe_changed`, in both clients | Yes, and the stories now limit when `maybe_changed` may come. | Nothing. |
| A receipt that cannot be removed is put back | Yes, with the command's test, in which the removal still fails. | Nothing. |
| `pages.rs`: a first read may come from the cache | Yes. It opens only by cached names. No file may stay open. | Nothing. |
| `turns.rs`, `races.rs`: a write is answered once it is fenced | Yes. The answers are the same and come sooner. Resets rest twice as long, by design. | Nothing. |
| The simulator reads each disk with its own chip's keys. Its sweeps, and the gateway's test of a valid flood, must now pass. | Stricter. | Nothing. |
| New: the gateway's storms in virtual time, whose bounds were loosened before they landed | They demand 3,300 served of a possible 3,600, 96% of newcomers served or told, and a backlog under 30 ms. The first one's name says "every". | Nothing. |
| New: a rotation's wear, and the simulator's check of epochs | Wear is exact, at four writes. The check spares a staged fork's box only while it does not serve, as the check of agreement does, and any run with a copied chip. | Nothing. |
| `no_chip_skips_an_era…`, which timed out once under load | The test was wrong. It gave three boxes an order for the freshest copies of all five, and those killed last can have longer ones. With a longer copy on box 3 it failed in the same way. | It names the three's own copies, and then passed twice with that longer copy. Its wait also allows for an era that has already given way to the next. No refusal that it demands has changed. |

## Three tests that failed in the same run

At `b19d7751`, on 24 cores. An independent review read the changes. The first two are as strict, but that no leak of the folder's handle would show. The third adds a demand, and is weaker in one way: it passes if the file is replaced, though no page was mended.

- `a_read_follows_a_name_to_its_new_file_and_leaves_none_open` counted the folder itself, which a later change holds open on purpose. It still allows no file.
- `verification/released/make.py` killed a box of 0.1.0 after it had reported its tables saved, and, by reading, before it had written the file that names them. It now waits for that file.
- `the_scrub_repairs_pages_that_nobody_has_asked_for` found its damaged file gone, on TPMs. The box had logged the damage; we infer that another segment replaced the file. The test now demands that log line, and a peer's very bytes in the file or its successor.
  **That is undone, and the set-up was wrong.** The damaged rows were still in memory, so the box merged them again, into two files of other names, while it also asked for the page. Either may win, and both are right. We first guessed that it rewrote the same name; with that demand the test failed one run of two. It now damages a filled fleet, whose rows were never in memory, and demands the sound bytes in that very file. [A second reader](#the-last-days-changes) agrees.

`one_restart_does_not_void_an_order_for_a_vault_that_is_half_open` failed in that run too. Only three boxes had the named copies, and one of them was restarted 0.3 s later, before the other two had votes. So the four logs could not come to rest, and the order was never submitted. The test now lets them settle before the restart as well.

`metrics_show_the_distances_and_the_tries_that_leave_their_site` failed once that day, at a load of 300. It needs five leaders that stay put. It is unchanged, and the failure did not recur in 31 runs.

## Two set-ups that rotations upset

Both failed in the first whole run of CI with epoch keys, at `b19d7751`. Their seeds and their checks are unchanged.

- **Seed 170 on TPMs, with amendments, forked log 3.** It cloned two chips, and its custodians granted a standing permit. The clones and one cut-off box then reopened the vault beside the running majority. A TPM cannot be cloned, which is why only fleets on TPMs get a permit. In the plot with copied chips, custodians have always signed no reopening; now they grant no permit either.
- **The idle fleet never came close to its 25 minutes.** That seed's sweeps take seconds, so 36 of them began an epoch every few minutes, and each rotation raises the floors. The test already gave the bound its real length, and now does so for the month.

An independent review read both. The second is as strict. The first no longer tries a permit beside copied chips, which that plot never promised to survive: its custodians "sign nothing after the first opening".

## The check of torn writes, and the half-open vault

Each was read by someone who did not write it.

- `22ca0310` allows gaps after a restart to a box with no entry in its store or its journal. Such a box has nothing to lose, so no loss can hide there. It is undone, now that [a start no longer jumps](bugs/start-jumps-to-fetched-blocks.md).
- `d9667560` keeps every assertion, but no longer covers a restart before the first election. By hand, that case reopened in nine fleets of nine. That the other two boxes lacked the named copies is inferred; they may have followed a rival ballot.

## An era's number

`an_operator_is_told_how_to_get_past_a_fork_of_a_later_era` failed at `d9667560`. The operator was told the right thing, but of era 4, where the test had written 3. So one of its reopenings took a second ballot; the logs that were kept do not say why. It now demands the era that the box reports. An independent review found that as strict for the message, though a wasted era now passes. A box that promises after a ballot is drafted needs a second one. Five other tests still write out an era after a reopening.

[One cause](bugs/rival-drafters.md) is since mended, and the simulator demands that a calm reopening wastes no era. The fleet tests now read the era, and demand that it rises, stays or is named, as before.
To check them, a scratch build let half of all first ballots fail, foundings too, and ran 55 tests of ceremonies on TPMs, and three of forks twice on stand-ins. That found two faults which reading had missed:

- `a_survivors_commit…` failed after a founding of two ballots, which the tools take for a reopening. They then refuse more, so the product is unchanged. That test and its sibling now found another fleet.
- [A loop with no end](bugs/crowd-misses-a-log.md), which has nothing to do with eras.

## Four narrowed tests, taken up again

The next section reviews these changes, and those to the eras.

| narrowing | outcome |
|---|---|
| Seeds with cloned chips get no standing permit. | **It stays: the old set-up was wrong.** Seed 170 cloned TPMs, which no promise survives. The chips that can be cloned are stand-ins, and their fleet can have no permit. A new test on processes shows that the tool and all five boxes refuse one that every custodian has signed. |
| The half-open vault is not restarted before its first election. | **Restored,** beside the later test, with one restart and with three. The old one waited for four logs to rest, which is not owed once a majority of their votes is gone. The new one waits until each is at rest or closed, and also demands that every box is then seated. |
| The abandoned fork plants nothing on TPMs. | **Restored.** There the fork's records reach old segments by enrollments, with no restart, and the rest runs as on stand-ins. On both, the latest old segment is now planted last. |
| Any seed is excused a second signing. | **Narrowed** to a hostile host, a tampered disk, or a box's objection. |

`metrics_show_the_distances…` was wrong: its counts hold only if no leader moves. It now repeats its round, ten times at most, if a leader or term has changed. Its assertions are the same, and none that fails is retried.

## The last day's changes

An independent review read every change to a test or a check from `7515550a` to `d4ee4d52`. Its own edits only add demands, and have had no second reader.

| change | as strict? | done about it |
|---|---|---|
| The scrub's test, on a filled fleet | **Restored, and stricter:** the same file must get its own bytes back, and the box must log the damage. It passed twice at a load of over 70, and failed when the scrub rested for hours between passes. | Nothing. No test now has only the scrub find damage to rows that are still in memory. |
| The half-open vault, the abandoned fork on TPMs, and the check of torn writes | Restored, by reading. | Nothing. |
| No permit beside cloned chips | The old set-up was wrong, and the new test shows why. | Nothing. |
| A second signing | Stricter. A tampered disk excuses it even if another box showed the copy. | Nothing. |
| Eras are read, and not written out | Yes. Each must still stay, rise or be named. Only the simulator now notices a wasted era. The two loops repeat a set-up, and no assertion. | Nothing. |
| `metrics_show_the_distances…` | Yes. Leaders and terms decide whether a round is repeated, and its counts never do. | Nothing. |
| Three expected failures now pass: a start's jump, a cut site's word, and a parked copy's eviction | Stricter. A name that moves on no longer evicts a copy, and a test demands that. | Nothing. |
| A planted bug's seeds stop at the first that catches it | Yes. That seed must pass without the bug, and a panic still does not count. Bugs on TPMs may take five times as many seeds. | Nothing. |
| `.ci/run` has four stages of slow tests | Yes. Their lists add up to the same 272 names, and no `--skip` matches one. | Nothing. |
| [The audit's](check-of-promises.md) order of events | **No.** The document was changed to fit the boxes, so this is a weaker promise, and not a mended test. Counts, and missing or invented events, are held as before. But the excuse was wider than it said: an erasure with a typo counted as the write that it raced, so its `wrong` could follow any later `erased`. | The write must be another call, and one that may have taken effect. A made-up record passed before, and now fails. No audit was run again. |
| The audit's typo under the scope `recover` | Restored. But the libraries now deny a change or a move unsent, so **no test asked a box** to park a record, or let one leave, outside its scope. | `a_record_is_parked_or_leaves_only_within_its_scope`. |

### What it tried on the code of that day

It found nothing that loses a key, changes a count, or depends on a password before the commit. No promise has come to rest on a host, a disk or a gateway.

- **`reloaded-*`.** A real box that had reloaded all five logs was restarted eleven times. Those files were removed, forged with the largest index or with no number, 64 GB long, or 2,000 in number. They lay on an old disk, or beside a peer's blocks, or the journal and segments were gone. It was seated and had given right answers within 3 s each time. A fleet also reopened on older copies with forged ones on every disk. A full disk was only read: that write waits like any other.
- **The slowest pace.** With every box telling it, 0.1.0's client passed the test of the upgrade. But it slows a call whose busy site fails under it. In virtual time, the worst of 100 moments went from 388 to 698 ms by datagram, and from 1,057 to 1,997 ms by HTTPS alone.
- **A site with no power** costs a phone that has only HTTPS up to 2,520 ms, at any pace. The test's bound of 1,060 covers dead, paused and cut sites, and not that.
- **A lost majority** was told within 2 s in 34 of 36 settings. With two sites left, by HTTPS on a 300 ms link, it took 2.6 s at either pace. The app had heard a lesser reason at 1.5 s.
- **The two clients differ,** by reading. Rust ranks `no_majority` above `overload`, and TypeScript below. So there, a call that has once heard `overload` reports that to its end, even if the majority is then lost. Swapping them is not enough, since TypeScript's witnesses ignore how long a site has told the call to wait. [Since mended](bugs/overload-hides-a-lost-majority.md).
- **Admission's clock** now wraps after three days, and an account's name outlives that. By reading, a count that nothing has overwritten comes back for five minutes. That only lowers a rank, at a box so quiet that it has no queue.
- **A wrong guess of ours:** that a ticket's old head could lapse before `renew_reads` next looks. It is renewed as its request begins to wait, and a test now says so.
- **Only read:** the first block's expiry, hurried ageing, parked keys, rests, `LISTENING_TICKS`, the scouting probe and the canvass.

## Three later changes

An independent review checked `6c5cb942` and `a44062a9`.

| change | as strict? |
|---|---|
| `a_config_that_is_cut_short…` keeps the thief's link talking from the start, and truncates the file in place | Stricter, by reading. It loads the same prefixes. The link must now be seen to live until its key is revoked, so silence can no longer pass for a revocation. |
| A fuzzer's seed for `Wait::Rest` loses a field | Yes, by reading. The command has only one, and a test still demands that every such seed parses. |
| The clients' relay also holds late copies of a held write | Yes. No expectation changed. Under load, Swift's case of a receipt once got `wrong 9` before the release. We sent one late copy by hand, in Node: the old relay gave that same failure, and the new one passed. That shows the race, but not that Swift's run met it. All 49 cases then passed in Node. |

## From 553e724d to 6809690c

An independent review read every change to an existing test. All are as strict but these three, whose demands have since been restored.

| change | what was lost |
|---|---|
| `a_rebuild_survives_an_interruption…` accepts an unfolded segment | It no longer shows [the bug that it was for](bugs/rebuild-misses-a-fold.md). |
| `three_connected_sites_serve…` leaves one graph to an expected failure | [That seed passed in 0.2.0](bugs/hub-catches-up-late.md), and no fix was tried. |
| `boxes_on_lossy_links_win_no_election` is expected to fail | [The win](bugs/lossy-boxes-win-elections.md) was not traced, and may be a regression. |

## From afcb2554 to 49e7d8c3

An independent review read every change to an existing test, and ran none. It found three tests of reopening weaker, and `05fd5c45` gave them their demands back. All others are as strict but these.

| change | what was lost |
|---|---|
| `a_box_without_marks…` on TPMs waits 3 s more | It steered round [a second signing](bugs/second-signing.md). That has since been traced, and it has its old timing back. |
| Four expected failures changed as they began to pass | The lossy election and the late hub had searched 1,000 and 2,000 seeds for a failure. Epoch 0 and a locked record had 60 s to go, and have 600. |
| Four tests expect `refused` for a bad pass, and not `denied` | [That is the fix.](bugs/one-site-denies-an-errand.md) |
| One slow clock no longer widens a box's doubt of the time | [That fix was undone.](bugs/unsure-box-serves-the-future.md) |

Three checks changed after that review, each after a failing run. A tester read the first.

| change | why |
|---|---|
| The simulator lets a sealed `Barred` clear a call (`922f2e82`) | Such a call is rightly `refused`. It is looser than it need be: it does not ask which share was barred. |
| The simulator signs again once too few named stand-ins run (`9fe99e79`) | Its demand had been raised for a fix that was withdrawn. At `afcb2554` it always signed again. |
| Two probes expect `refused` of a spent budget | They had the bug's answer, `unknown`. |

## `9fe99e79` and `922f2e82`

An independent review read `9fe99e79` beside the same test at two earlier commits. The test restarts some stand-ins in mid-reopening.

| commit | one signing must do | `9fe99e79` is |
|---|---|---|
| `afcb2554` | never | stricter: it must while a majority of the named run and have a say |
| `d6d6d373` | always | **weaker.** That demand went in `4b8ef604`, since it is [the replay that an order must refuse](bugs/order-opens-again.md). `on_stand_ins_an_order_for_a_bare_majority_outlasts_a_restart` keeps its mildest case as an expected failure. |

The order is offered five times, as `submit` would, and in `d6d6d373` once. The excuse for a tampered disk is narrower than in both. The kernel test of pins only gained the chip's answer.

Its reviewer then made these changes, which nobody else has read yet.

| change | why |
|---|---|
| `Barred` clears a call only if it answers that call's present share, and no other `Finish` of it is unsettled | That makes `922f2e82` strict. |
| A try that a recall found unseen may count, if the phone sends the same share for the next version | The check was wrong, in seed 600 with amendments at `0eb9f2e5`. A right try's answer was lost, a reset came, and the try went on and was wrong. A share that the phone gives up must still never count. |
| `a_worn_account_is_served_again…` first spends the last refill | [It would pass without its fix otherwise.](bugs/reserve-outlasts-the-attack.md) |

## From 0eb9f2e5 to b98a36d9

An independent review read every change to an existing test, and ran none. The two TPM tests have their timing back, and `make.py` repeats nothing. All others are as strict but these.

| change | what was lost |
|---|---|
| Two tests of false dates are expected to fail | [Their fix was undone.](bugs/clock-set-back-revives-tokens.md) One no longer tries format 5, and `a_box_that_has_had_no_calls…` went with the pacing, though it should pass without. |
| `a_box_without_marks…` names only the copies in reach | It still steers round [a second signing](bugs/second-signing.md), which has its own expected failure. |
| A token with no `pepper_tag` enrolls | A wrong pepper can again spoil a new record of such a token, as in 0.2.0. |
| The simulator lets a recalled share count if it is sent again | It does so for any version, and should ask which. |
| Two planted bugs break several guards at once | They no longer show that one broken guard is caught. |

It also read the README's limits. Six had a fix left to try, and are now among the open bugs:

| limit | left to try |
|---|---|
| A fleet that 0.2.0 converted | On TPMs, believe an era that no inexact order follows. |
| False dates | A box's nonce in the token, which the phone carries. |
| A start among fast clocks | Ask running peers for the last agreed time. |
| A move out of 0.2.0 | Any number of copies, charged to the budget for writes. |
| Fresh tokens | A puzzle, or shedding at gateways. |
| Receipts that cannot be changed | A second folder. |

One check changed after that review, and after a failing run. Seed 91 with amendments damaged all five disks, and a held try was never tallied. `demand_tallies` now compares each log by itself, where it compared their sum. It excuses a log only if most disks were tampered with and every box agrees that some of its rows are lost. In that seed the other four logs have every tally.

**A second review did not approve that check.** It thought the old one wrong, but the new one excuses a whole log for one lost page, and believes the boxes about the loss. Nor has anyone shown that the try was on a lost account. The check should excuse only accounts that are unreadable everywhere, and demand their count once the row is back.

## Demands that were restored

These changes follow the two reviews above.

**The tallies.** [Seed 91's try was on an account that no disk had,](bugs/tally-of-a-lost-row.md) and was tallied two seconds after that row was put back. `demand_tallies` now wants one box that satisfies every log. It reads the disks itself, and excuses only the untallied comparisons of such an account.

| what was lost | now |
|---|---|
| `a_box_that_has_had_no_calls…` | It is back, word for word, and passes. |
| Format 5 in the date's fleet test | It has an expected failure of its own, so that neither format hides the other. |
| A recalled share counted for any version | It stays dead for every version that it had been sent for. A share that the phone gives up is dead for all. We have not seen this check fail. |
| Two planted bugs break several guards | We broke each of the seven alone. Five failed a kernel test. The other two got new tests, `boxes_that_have_all_restarted…` and `a_box_drafts_no_ballot_under_an_order…`, and fail those. Each patch names its tests. The runner still plants them together. |
| `with_a_fork_of_a_later_era` repeated its reopening | **It still did,** until [later](#set-ups-that-no-longer-retry). With one reopening, in `20b58835`, none of 64 set-ups wasted an era. But a stall can rightly waste one, so that was undone. `a_calm_reopening_takes_one_ballot` has the demand, in the simulator. |
| `metrics_show_the_distances…` repeats a round in which a leader moved | **It still did,** since a busy machine may rightly move one. `calm_leaders_stay_at_home…` plays the round once in the simulator, and demands the same counts and that no leader moves. |
| One signing outlasted any restarts in `d6d6d373` | **Not restored,** since it is [the replay that an order must refuse](bugs/order-opens-again.md). `boxes_that_have_all_restarted…` demands that refusal from every box, and that the next signing opens the vault. |

**An independent review read these changes, and the others since `f8f34bc2`.** It approved `demand_tallies`, and noted that a disk that forgets amendments also allows its excuse. It asked for these, which were made:

| change | now |
|---|---|
| The expected failure for a TPM's wear paused for 10 ms | It has its 100 ms again. |
| `stays_until_an_order` always gave an order of seats too | Its callers run both ways. |
| The test of a stale copy waited 3 s | It waits 1 s again. |
| The test of vouchers parked with one token throughout | Only the retry does. With a new token that is a later move, [which now costs a deletion](bugs/stale-copy-arrives.md). |

## Beside naps, the boot image and `Backup`'s store

Each was read by someone who had not changed it.

| test | change | verdict |
|---|---|---|
| `two_fleets.py` | One cell of 1,050 failed under load: a library waits only 2 s for the new fleet. A call that took that long must now be followed by one that discards the copy, and the cell runs again, five times at most | Every run's answer is checked, and one run must still discard the copy itself. The first form of this change lacked that demand. Nobody has forced the repeat |
| the scene `lost_pages` | It waits until each account is in one segment alone, and has twice the accounts | Stricter, since its bounds stayed. The old failure was not reproduced |
| the roll's generator | It has 12 s to start, not 5 | A set-up, with no demand on the fleet |
| `custodians::signed` | It gives `--attested` | The refusal without it has a test of its own |
| a TPM's wear, with elections 100 ms apart | A new test demands nine years | Ten are still demanded, by the expected failure |

## Set-ups that no longer retry

| set-up | now |
|---|---|
| `with_a_fork_of_a_later_era` rolled back until a reopening took fewer ballots than the fork's two | It makes the history that stays first. The fork then gets one more reopening than that took eras, so it is later whatever is wasted. The tests' demands are the same. |
| `metrics_show_the_distances…` repeated a round in which a leader moved | It plays one round. For each log whose leader stayed, it demands the exact count of distant tries, where it had demanded only the sum. If a leader has moved, it asks only that this log's count is possible, and not that both kinds of try were seen. `calm_leaders_stay_at_home…` always demands both, in the simulator. |
| `a_locked_record_leaves_the_blocks_…` sent 6,000 enrollments at once, with 10 s each | It sends 50 at a time, and each may take as long as any wait of the tests. A slow machine then has no overload to refuse. |

A second reader checked all three. The second asks less than before if a leader moves, which is why the simulator keeps the full demand.
