# Runs of the simulator, the models and the planted bugs

These figures stood in `docs/testing.md`. Each is from the code of its day.

## Totals

Each row is the latest run of its kind. [Earlier ones](bugs-found-by-simulation.md#the-first-versions-seeds) are in the journal.

| what | size | result | record |
|---|---|---|---|
| simulator, 5 boxes | 15,000 seeds, 107 simulated hours, 172,631 faults | none failed; two of 9,000 had before | [a hostile gateway](a-hostile-gateway.md) |
| likewise: with amendments; 45 boxes; under load | 3,000; 100; 200 seeds | none failed | [load](load-in-the-simulator.md) |
| model of seats, marks and reopening | 107,043,529 states in 13 scopes | nothing broke; 8 broken rules are caught | [model](model.md) |
| model of lanes | 10,291,839 states in 10 scopes | nothing broke; 8 broken rules are caught | [lanes](model-of-lanes.md) |
| model of changing a record | 208,566 states in 3 scopes | nothing broke; 5 broken rules are caught | [changes](changing-a-record.md) |
| fuzzing | 11 targets, 10 million inputs each | six ways to crash Raft and one to crash the ledger, all fixed | [fuzzing](fuzzing.md) |
| the checker, against brute force | 2,000,000 histories | agreed on all | [checker](history-checker.md) |
| 45 virtual machines: peak, waves, floods, lost sites, mobile links | up to 26 million checked calls a run | no violation | [performance](../docs/performance.md) |

The simulator prints how often it reached each rare path. Of 15,000 seeds, 8,231 killed a box in the middle of a disk job,
8,525 had a majority down at once, 7,042 reached a tenth comparison, 8,520 spliced two calls, 2,309 ran a twin, and 12 cut a minority off for hours.

## Planted bugs

No box or client has a switch for any of these. `verification/planted/run` applies each patch to a scratch copy, builds it, and runs seeds 0 to 499. It
fails unless a check names a broken promise: a panic or a compile error does not count. A seed stops at its first violation.
The table is from seeds 0 to 199; [a later one](the-split-reviewed.md#the-planted-bugs) follows the split. `.ci/run` tries three of the bugs, if it has four cores.

| patch | the box, unless it says otherwise | seeds of 200 | mostly by | promise |
|---|---|---|---|---|
| `answer-before-commit` | applies what is not yet committed | 198 | an answer needs a commit newer than its request | 5 |
| `compare-before-commit` | does so for attempts alone | 185 | a key needs a majority for its own entry | 4 |
| `ack-before-sync` | acknowledges before the sync | 196 | an answer needs a commit newer than its request | 5 |
| `no-sync` | never syncs the journal | 76 | an honest disk is behind its chip | 5 |
| `same-raft-id` | keeps its Raft id across a restart | 191 | an id starts twice | 6 |
| `success-resets-count` | clears the count on a right password | 178 | two ledgers at one index | 5 |
| `retry-charged-twice` | tallies a try each time it is reported | 159 | a count above the tries that can have counted | 2 |
| `reopen-without-marks` | accepts an order behind its marks | 54 | two ledgers at one index | 5 |
| `fork-passes-for-the-log` | matches its ledger with the log by index alone | 13 | two ledgers at one index | 5 |
| `fork-lends-its-records` | opens a record of an abandoned fork | 5 | the checker: another key came back | 7 |
| `order-skips-eras` | accepts an order for the last era | 23 | a chip leaps past every order that could be followed | 5 |
| `no-account-without-barrier` | says `no_account` from a stale ledger | 190 | an answer needs a commit newer than its request | 5 |
| `error-on-identity` | refuses the identity point | 76 | an error to a well-formed request | 4 |
| `right-proof-is-longer` | sends one more byte for a right password | 12 | the twin run | 4 |
| `six-pardons` | pardons six tries | 31 | an eleventh comparison | 1 |
| `forged-pardon` | makes up a pardon for a final hold | 48 | an eleventh comparison | 1 |
| `no-pardon-check` | compares in a lane that holds an unseen try | 42 | an eleventh comparison | 1 |
| `compare-before-pardon-check` | lets a right password through a blocked lane | 128 | the allowance is not charged for a comparison | 1 |
| `no-pardon-for-duplicate` | lets one retry block two lanes | 39 | a calm fleet does not serve a try | 2 |
| `try-id-per-ticket` | names a try by the box's share too | 138 | a count above the tries that can have counted | 2 |
| `try-id-chosen-by-client` | names a try by one byte of its share | 110 | `wrong` for a try that no log carried | 4 |
| `no-horizon-before-wrong` | answers before every lane has heard of the tally | 40 | a key or status forgets a wrong guess | 5 |
| `no-horizon-before-key` | reads the count before it reaches the horizon | 8 | a key or status forgets a wrong guess | 5 |
| `refund-twice` | refunds a try that is not charged | 79 | more refunds than typos | 1 |
| `refund-on-wrong-password` | refunds for a wrong try | 105 | more refunds than typos | 1 |
| `erasure-charges-nothing` | leaves an erased account's wrong tries refunded | 42 | the allowance is not charged what is due | 1 |
| `erasure-misses-late-tallies` | does so for the tries that raced the erasure | 14 | the allowance is not charged what is due | 1 |
| `one-budget-for-all-writes` | takes a ninth write from everyone's budget | 4 | the writes are not charged what is due | 10 |
| `enrolled-with-ten-guesses` | tells every enrollment that ten are left | 81 | an answer forgets a wrong guess | 5 |
| `enrolled-after-lockout` | says `enrolled` of a locked account | 2 | `enrolled` after `locked` | 3 |
| `reset-with-any-key` | does not check a reset's key | 30 | the checker: no order explains the answers | 5 |
| `reset-refuses-the-right-key` | tells half of the resets with the right key that it is another | 18 | a record gave out the key that it refused | 2 |
| `reset-names-no-version` | applies a reset or change to a later version | 8 | the checker: no order explains the answers | 5 |
| `reset-repeated` | applies a reset again under a new ticket | 11 | a change takes effect twice | 5 |
| `deletion-without-fences` | acknowledges a deletion at once | 9 | a lane compares after `locked` | 3 |
| `deletion-spares-an-empty-name` | says `locked` of a name that it leaves free | 4 | a lane compares after `locked` | 3 |
| `closed-lane-compares-again` | keeps no fence in a lane that forgets a locked account | 1 of 300 | | 3 |
| `closed-account-is-new` | takes a closed account for a new one | 32 of 300 | | 3 |
| `one-key-for-all-tickets` | gives every ticket the same key | 200 | a repeated ticket key | 8 |
| `finish-not-bound-to-ticket` | opens a `Finish` under any ticket | 80 | a spliced call is answered | 2 |
| `y-from-the-request` | derives `y` from the token | 194 | a repeated `y` | 8 |
| `wrong-proof-does-not-open` | calls a wrong proof unreadable | 189 | an error to a well-formed request | 4 |
| `ticket-outlives-its-version` | compares with a record that has been changed | 29 | the checker: no order explains the answers | 5 |
| `token-for-any-account` | takes another account's token | 81 | a token that had to be denied | 7 |
| `answer-without-salt` | seals answers with no salt | 197 | a repeated key and nonce | 8 |
| `ticket-without-salt` | seals tickets with no salt | 200 | a repeated salt | 8 |
| `answer-not-bound-to-call` | keys an answer by its ticket alone | 44 | an answer opens for another call | 2 |
| `status-without-barrier` | gives the count from a stale ledger | 180 | an answer needs a commit newer than its request | 5 |
| `one-x-for-every-password` | client: takes one `x` for all passwords | 114 | a repeated `x` | 8 |
| `refusal-clears-doubt` | client: believes a gateway's refusal | 11 | `refused` after a proof has left | 2 |
| `retyped-password-takes-new-x` | client: takes a new `x` after `unknown` | 111 | a second `x` for one try | 2 |
| `amended-one-past-the-allowance` | lets each lane compare one wrong try too many | 20 | a lane carries more charges than its share | 1 |
| `tpm-amendment-above-the-floor` | acknowledges an amendment without an advance | 97 of 100 | a rollback could undo an amendment | 5 |
| `tpm-leader-keeps-no-time` | appends a tenth of its empty entries | 14 of 100 | a rollback could exceed its bound | 5 |
| `tpm-start-keeps-old-marks` | makes no advance for a start or a snapshot | 1 of 100 | a rollback could exceed its bound | 5 |
| `under-load-backlogs-flood-the-links` | sends every backlog and late batch at once | 10 of 40 | someone waits 5 s | 5 |
| `under-load-lost-appends-fill-the-window` | never writes off lost appends | 10 of 40 | someone waits 5 s | 5 |

## Two failures of the whole suite, and their causes

Both were in one run, at `5e5051c`, on a machine with three times as much work as cores.

- A gateway's test asked the kernel for a free port and let it go, and another program took it first. The test now takes a port that the kernel never hands out. Its assertion is the same.
- The test of 25 minutes on TPMs broke no promise, but its one seed never came near the bound, which it also demands. It has passed unchanged since a later change to reopenings gave that seed another course.
  It failed again at `9309867`, and a trace showed why. The seed's last staged attack had rolled back every disk, so the vault was rightly closed for the 52 idle minutes,
  and served for none of them. The test now idles before the staged attacks as well as after them. Its seed and assertions are the same.

After the last change to a box, 1,000 seeds of five boxes passed, as did 200 with amendments, 60 on TPMs, 20 under load and 24 of 45 boxes.

## After the kernel was split off

At `7708ade`, all of these passed: 20,000 seeds of five boxes, 3,000 with amendments, 1,000 on TPMs, 3,000 with hostile hosts and 60 of 45 boxes. The timing of a million tries before their commit
gave |t| ≤ 1.8 in every stage, and a shorter run before it |t| ≤ 2.3. `.ci/run` passed from a fresh clone of `46a0e75`, one change to the clients earlier, in 1,294 s on 32 shared cores.

## New seeds after the fixes

At `4d1ed8c`, 6,084 new seeds passed, and so did the models' ignored scopes, with 111,723,923 states.

| boxes | seeds |
|---|---|
| 5 | 1,800 with hostile hosts; 800 with those, TPMs and amendments |
| 10 | 1,080 plain; 540 with amendments; 216 with those and TPMs |
| 15 | 720 plain; 360 with amendments; 360 with those and hostile hosts; 72 under load |
| 45 | 72 plain; 64 with amendments and hostile hosts |

At `d445a52`, from seed 700,000, these passed: on five boxes 1,000 plain, 300 with amendments, 300 with hostile hosts and 100 on TPMs; 100 on ten; 120 on fifteen, half with hostile hosts; and 8 on 45.
Just before, seed 610 had failed on [a bug](bugs/ready-before-its-journal.md). Nine planted bugs in records and resets were caught. `gives-up-records` survived 100 seeds, and was caught by 1 of 500.

## The scripts that first showed the bugs

At `d445a52` an independent reviewer reran the 56 scripts from the review of `565bd16`. Eight needed a new set-up, for the larger record, the sealed chip, or a fault that the vault now rides out, and their checks stayed as they were.
Then 54 passed. The other two show [a restored stand-in](bugs/restored-stand-in.md) and [guessing beyond the refills](bugs/guessing-outruns-the-refills.md). The script of [the retired release](bugs/retired-release-unseals.md) passes only because `submit` names the seat.

`.ci/run` failed at `5277056`, on a busy machine, in [one test](bugs/not-ready-is-no-ruling.md), and at `0c823bb`, where a planted bug no longer built. It passed from a fresh clone at `c914940`, in 1,704 s, and at `66d9075`, in 2,179 s, beside an audit.

## The example page's test once hung

On a very busy machine it stood for six minutes in Playwright's `route`, which waits with no limit for every worker to answer. We think that one of them was just ending, but could not make it happen again.
The test now fails the page's `fetch` and its worker's script from within the page. Its steps and assertions are the same, and an independent tester judged it as strict for this page.

## After the last fixes

After `ce35fd4` a box changed once more, in [what a recovery hears when it loses to a reset](bugs/recoveries-lose-to-resets.md). All of this shared one machine of 32 cores, at a load of 40 to 220.

- **Seeds.** At `c774dc9`, 2,560 new seeds passed, and at `ce35fd4` 398 new and 1,600 old ones. They had 5, 10, 15 and 45 boxes, with amendments, TPMs, hostile hosts and load.
- **The models'** ignored scopes passed, with 111,723,923 states.
- **Planted bugs.** All 77 were caught. At `58af114`, 40 seeds caught 68, and at `c774dc9` 500 seeds, or 100 on TPMs, caught eight more. `tpm-start-keeps-old-marks` survived those 100, so the runner fails with its defaults. Two of 500 seeds then caught it.
- **Fuzzing** found nothing. Eleven targets had 2 million inputs each at `58af114`. Shortly before `ce35fd4` eleven had 300,000, `call` 60,000 and `tables` 20,000. The corpus is from those runs.
- **Timing** of a million tries before their commit gave |t| ≤ 1.9 in every stage. The machine was busy, so that would have missed a difference of tens of nanoseconds, and in the slowest stage one of microseconds.
- **The soak did not pass,** in two runs. Neither history broke the checker's rules.
  - At `98283d0`, 18,972 of 769,630 owed calls failed, all within 44 s. Compilers shared its 12 cores, and the generator was up to 2.7 s late and dropped calls, so we put that down to CPU. Memory and open files stayed within their limits.
  - At `ce35fd4`, on 11 cores of its own, the runner ran out of its 20,000 files, failed to restart a box, and gave no verdict on service. It allows each call two sockets, and in an outage one can hold six. That is not mended.
    Of its 1,546,988 calls, many failed only around the three times that the vault closed.
- **`.ci/run`** passed from a fresh clone at `c774dc9`, in 2,011 s, on the busy machine. At `d906752` it hung in the test of a peer with another version, which still took 5 for a newer one. The test now has 6.

## Planted bugs on the new store

At `7515550a`, the runner caught 107 of 109: 78 within 10 seeds, and 98 within 50. These took longer, so a change that shifts the seeds could hide them.

| bug | seed that caught it |
|---|---|
| `order-skips-eras` | 57 |
| `tpm-start-keeps-old-marks` | 72 |
| `order-is-never-spent` | 73 |
| `amended-erasure-keeps-one-key` | 110 |
| `gap-is-an-absence` | 112 |
| `fork-lends-its-segments` | 116 |
| `forget-sets-no-floor` | 131 |
| `lost-record-forgotten` | 136 |
| `enrolled-after-lockout` | 204 |

Two survived 500 seeds. We changed their patches, and neither the runner nor the simulator. Only these two were then run again, on the code of `16886ef9` and later.

**`gives-up-records`** failed 345 seeds, but each on a box that got no seat or a vault that did not reopen, which names no promise. By reading, a box that took the snapshot early also forgot what it had to fetch.
Now it acknowledges the snapshot on arrival, and goes on fetching. Seeds 70 and 122 of 240 catch that, under promise 5. Few seeds stage the stalled leader that it takes.

**`hostile-lent-ledger-seats`** lets a leader give seats by a ledger that its host has frozen. We guessed that the new store had removed the mechanism, and were wrong: a host can keep a ledger loading, and the staged leader still fed the retired chip its entries.
But a retirement now changes the keys, and a box without the new key does not call itself fit. With the change of keys taken out, 8 seeds of 40 caught the old patch. By reading, hosts can hold that change back, so the guard is still needed.

The patch now removes both guards, and 6 seeds of 40 catch it, first seed 4. With only the check of the key removed, all 40 pass.
**So the old patch alone still survives the simulator,** whose plot does not hold the keys back. A new test, `a_leader_seats_nobody_while_its_host_keeps_its_ledger_loading`, fails with it.

## The last checks of the new store

All but the first had the box of `6c5cb942`, and shared one busy machine.

- **The stages of CI that run fleets failed four ways at `d4ee4d52`,** beside three audits, at a load of up to 230. Three were [faults of tests](test-changes-reviewed.md): a silent link, a stale seed and a relay's race.
  In the fourth, 461 calls failed in the rolling upgrade, while its generator was 3.7 s late. We put that down to the machine, which is not proved, and changed nothing.
- **All of `.ci/run` then passed** at `a44062a9`, in 1,996 s, beside other work. The aim of 20 minutes is missed.
- **802 new seeds passed,** from 2,000,000. On five boxes: 300 plain, 150 with hostile hosts, 100 on TPMs, 60 on the world map, 60 with resizing and 16 under load. On 15 boxes, 100, and on 45, 16; about half of those had hostile hosts.
- **Fuzzing** gave each target 200,000 inputs. Twelve found nothing, and `ledger` found [a bug](bugs/a-sealed-block-stops-a-start.md), which is open. The corpus was not replaced.
- **Timing** of a million tries before their commit gave |t| ≤ 2.0 in every stage. It noticed planted branches of 16 to 51 ns in three stages, and of 480 ns in the slowest.
- **The models** that CI runs passed. Of the ten larger ones that it leaves out, 6 passed, and any others were stopped after five minutes.
- **The README's two commands passed from a fresh clone on two cores.** The builds took 11 and 18 minutes, on cores that other work shared, and the demo 9 s. The tests took 820 s, beside a fill of 63 GB on their disk, and then 445 s without it. The aim of five minutes is missed.
- `a_fleet_goes_from_15_boxes_to_45_and_back_with_no_failed_call` once failed on `7515550a`, with all its boxes on one shared core: five typos ended `unknown`. Its log is lost. It passed in both runs of CI above.

## New seeds, after the paired marks and the paced store

At 985e596f, 802 seeds from 3,000,000 passed: 300 plain, 60 on 15 boxes, 8 on 45, 198 with hostile hosts at those three sizes, 100 on TPMs, 60 on the world map, 60 resizing and 16 under load. The build was a release's, with the kernel's assertions.

## The long checks, after 0.2.0

They ran at `0eb9f2e5`, on one busy machine, with release builds and the fleets' files on a disk. The TPM scenes had a debug build. The fuzzers and the timing test had the additions below.
Build with `cargo build --release --features tpm`, and run the first six as root. *Cores* are those that the run had.

| command | cores | minutes | result |
|---|---|---|---|
| `verification/faults/run --seed 9101 --out DIR` | 4 | 25 | passed: all 27 scenes, 341,763 calls |
| `verification/faults/run --stories 4 --seed 9102 --out DIR` | 4, too few | 12 | **failed** its check of effort: 14 accounts were hardly flooded. No promise broke in 146,716 calls |
| `verification/faults/run --boxes 5 --chip tpm --seed 9103` | 4, shared | 2 | passed: 21,245 calls |
| `verification/faults/probes operator charter allowance` | 4, shared | 4 | passed, all 51 |
| `verification/promises/run --seed 9104 --out DIR` | 4 | 7 | passed: 88,592 calls |
| `verification/promises/run --boxes 45 --seed 9105 --out DIR` | 10 | 8 | passed: 96,634 calls |
| `hushvault soak --out DIR` | 10, too few | 7 | **stopped** for time, with a third of its 500,000 accounts yet to enroll. It has passed on 18 cores |
| the same, with `--boxes-per-site 3 --rate-scale 0.01 --account-scale 0.002 --seconds 320 --faults 400` | 10, shared | 7 | **failed** its bound on memory. The history was sound, and all 83,590 owed calls were served |
| `RUNS=200000 JOBS=1 verification/fuzz/run` | 1 | 29, after the build | 14 targets found nothing |
| `verification/planted/run` | 6 | 72 | caught 106 of 109, and the other three once they were refitted |
| `cargo run --release -p hushvault-sim --example timing -- 0 300 memo` | 3 | 5 | no difference in 300,000 tries: t was within 2.4 of 0. It noticed planted branches of 60 to 320 ns in three stages, and none in the slowest. 200,000 without `memo` were within 2.0 |
| `cargo deny --locked check licenses bans sources` | 1 | 1 | passed |

**Not run:** `probes hedge`, the further scenes on 45 boxes, the whole soak, a million timed tries, and the tests marked "takes minutes" or "millions of states", all for lack of cores. `cargo deny check advisories` needs RustSec's database, which was out of reach.

**Excused calls.** Each record with stalls was judged again without them. No call was then unserved. In the stories, whose tool stalled for 211 s of 715, 748 calls missed their deadlines by over 2 s. Less the stalls that it met, none was over 0.3 s late.

**The small soak's memory.** The largest box grew from 31,696 KiB to 59,612, and the limit was 57,272. A debug build of 0.2.0 grew as much in the same run, from 51,176 to 79,520, and passed only by its larger start. So this is no regression.
We infer that 10,000 accounts [do not fill the logs before the baseline](soak.md). The whole soak must show that. [Later runs](bugs/memory-keeps-rising.md) bear it out only in part.

**The fuzzers had no seed** for memos, moves, scopes, amendments, the frames for missing records or the newest commands, and never met the link's tags, a block's parity or the double-write buffer. They now have those. The file `owner` and a TPM's files have no target.

**The timing test** had no memos. A new twin test also demands the same frames and writes whether or not a try repeats its memo's typo. It fails if a box compares the two early.

**Planted bugs.** They take 290 minutes of CPU. Three runs shared them, each with a third of the names, its own `WORK` and `RAYON_NUM_THREADS=2`. 91 fell within 50 seeds, so `SEEDS=50` and then the survivors gives most of the answer sooner.
The slowest were `fork-lends-its-segments` (seed 440), `tpm-start-keeps-old-marks` (399), `reset-names-no-version` (220), `order-skips-eras` (142) and `one-budget-for-all-writes` (137).

| patch | what was wrong | now caught by seed |
|---|---|---|
| `chain-expires-unmerged` | It survived, since a second guard now keeps such blocks. The patch removes both. Two of the store's tests fail without the first alone. | 26 |
| `order-is-never-spent` | It survived, since an order is now bound to its incarnations too. The patch removes those four checks as well. With three removed it still survived, and so it did when the simulator replayed the last order in each outage. We left that change out. | 11 |
| `resizing-target-counts-at-once` | It replaced no line, drifted, and did not build. | 9 |
| `forget-unsettled` | Its line occurs twice, and it had drifted to the other. It took 363 seeds. `forget-untallied` could have done so too. | 3 |
| `resizing-empty-box-counts` | A later change moved its line. | 20 |

**Eras.** The released tests had come to allow a wasted era. Of 75 foundings and 225 reopenings of five boxes on full cores, none wasted one. `a_founding_and_each_calm_reopening_take_one_era` now demands that on processes, and fails if boxes draft at once.
The tests of a survivor's commit no longer found fleets until one suits. One set-up in `hostile/forks.rs` still repeats its reopening, and `metrics_show_the_distances…` its round if a leader has moved. [Neither does now.](test-changes-reviewed.md#set-ups-that-no-longer-retry)

## The first testers' scripts, at 0eb9f2e5

Of 72 scripts that showed bugs in 0.2.0, 62 passed. The one for the README's test command was left to CI.

Eight still showed an open bug or a limit: giving up exactness, a successor's rollback, the second signing, rival writes, a fleet that is left out, the library of 0.1.0, a change without its receipt, and another keypad's digits.
Two could not finish their set-up. One needs writes under a wrong pepper, which are now denied. It has not been ported. The other's reopening is now refused for having two histories. A port of it then heard `locked`, and an independent review found that the port keeps its demand.

## The long checks, after the last fixes to a box

The box and the gateway were those of `d0c35101`, which no later commit changes. The machine was busy throughout, and the fleets' files were on one disk.

| check | cores | result |
|---|---|---|
| `verification/planted/run`, in eight shares | spare ones | caught all 109. The slowest was `gives-up-records`, by seed 259 |
| `verification/faults/run --seed 9201` | 4 | no promise broke in 337,547 calls and 27 scenes. It **failed** one check of effort: no account of `lost_pages` was refused. Why was not traced |
| `hushvault soak --out DIR` | 18 | **failed** its check of service, as below |
| `RUNS=200000 JOBS=4 verification/fuzz/run` | spare ones | 14 targets found nothing |
| the example `timing`, with `0 300 memo` | spare ones | no difference in 300,000 tries: t was within 1.5 of 0 in every stage. The load hid most of its planted branches |
| the first testers' 72 scripts | 4, shared | 61 passed. The ten [named above](#the-first-testers-scripts-at-0eb9f2e5) did as before. One for the feed could not enroll its accounts, and had passed at `f8f34bc2` |

**The whole soak on a disk.** The history was sound through 1,000 faults, and the audit got every key. Memory and open files stayed within their limits: the largest box went from 180,360 KiB to 246,404, with 252,452 allowed.
But 36,991 of 756,291 owed calls failed, and the vault once closed when it should not have. Compilers at the lowest priority shared its cores, and the scenes above its disk. The generator was up to 2 s late, ran out of its 20,000 files and dropped 64,720 calls.
The median wait was 580 ms before any fault, and 113 ms after the last. That points to the machine, but does not show it.

## After the known losses of 0.3.0 were mended

**The first whole run of CI** failed three of its 73 jobs. One was a planted patch that no longer applied, and one [a real fault in browsers](bugs/page-revives-an-anchor.md). The third was the simulator: anchors and the digests' messages had changed the course of every seed, and seven of its 112 slow tests failed. Each was traced, and no seed was changed.

| test | cause |
|---|---|
| lossy links win no election | [the host:](bugs/lossy-boxes-win-elections.md) a link that closed did not count as stalled |
| a retirement, and a removal, beside a lacking page | [the tests](bugs/test-drafts-a-stale-serial.md) |
| a slow and damaged disk | [the test](bugs/test-blames-a-disk-for-the-phones-way.md) |
| a sole lender | [the test's set-up](bugs/sole-lender-starves-itself.md) |
| the world map, seed 171 | [the check,](bugs/order-for-an-open-vault.md) which now allows a second signing in one more case |
| hostile hosts, seed 9 | [the check,](bugs/still-logs-in-a-rotation.md) which now waits longer during a rotation |

So a change to what boxes or simulated phones send is likely to fail some tests that passed by luck. Run the simulator first.

**The frozen audit on 45 boxes,** with seed 2, passed: no violation in 92,746 calls and 123 faults. That build lacked only the fix to the host above.

**Planted bugs.** Sixteen patches had to be made again by hand, and three are new. The simulator caught all of those. The others still apply, but were not hunted again, except for CI's three.

The soak, the fuzzers, the timing test and the further scenes were not run.

## After presence, bypasses and quicker elections

These changed the course of every seed. The models passed, and three of the simulator's 132 slow tests failed. Seed 38 had failed a little earlier. No seed was changed.

| test | cause | fix |
|---|---|---|
| long cuts beside endless elections, an expected failure that passed | [It had failed by 1%,](bugs/long-cuts-wear-a-tpm.md) and now came to 462,692 writes. The bug remains: elections 10 ms apart take 630,901 | The test runs both paces, and demands the same limit of each |
| resizings from three boxes, seed 38 | [The host:](bugs/borrowers-swamp-a-lender.md) borrowers asked a slow lender again, and so made it slower | They wait longer for one that has answered late |
| TPMs with amendments, seed 79 | A wrong try counted, though its only copy was answered `allowance_spent`. It was in one log twice, on either side of an election, and the allowance was refilled at that moment. The second entry was the one that was compared | The check demanded more than the protocol, by which `allowance_spent` clears no doubt. It now lets such a try count once, if a lane found it wrong in an entry that repeated one of an earlier term. The seed passes with that, and fails without it. After a review, the very proof that heard the refusal must be the one that was resent, and an account that has heard `barred` has no such excuse |
| rivals on slow disks, seed 81 | [The kernel:](bugs/a-reset-among-rivals-timed-out.md) a losing reset stopped waiting for the winner's word, though writes were resting | It waits while they rest. All 200 seeds pass |
| the largest takeover, seed 2, in the next run | The set-up wants the leader to hear of nine commits at once, as after a real upgrade. Here it read the acknowledgements of the first entry alone, and took over 4,000 rows | The paused leader now reads its latest frames first. The demand is unchanged |

Three more seeds had failed on trees that were never landed, and were **not traced.** Seed 67 of the resizings left a new box in mid-fetch, as 38 did. Seed 171, and seed 59 with amendments and hostile hosts, could not reopen. Those two pass on the landed trees that we tried, which says nothing of their cause.

## A cell of the two fleets' table raced

On overloaded cores, `change_password` after `enroll park_another_key` left the outdated copy in the new fleet. A library waits 2 s for that fleet, and then leaves the copy for a later call. With that fleet's calls held for 3.2 s, the libraries from before and after the change under test both failed so. The cell now demands the same of any call that took under 2 s, and otherwise that a later status discards the copy.

## After announced leavings, naps and the smaller rounds

These changed the course of every seed again. No seed was changed.

| test | cause | fix |
|---|---|---|
| `the_logs_of_two_dead_sites_soon_go_on` | [The kernel:](bugs/stale-refusals-spoil-a-pre-vote.md) refusals of one pre-vote counted against the next | A box forgets them |
| amendments, seed 349 | [The check](bugs/first-order-needs-its-founder.md) demanded one signing of a first opening, though the stand-in in seat 0 had restarted | It allows a second in that case alone |

## The last checks of the simulator, the parsers and the clock

They began at `737e699a`. The final code, `c2475a5c`, differs only in the rule for announced moves, which no seed reaches. The machine was an Intel Xeon (family 6, model 207), at a load of 50 to 260, and these runs had about four of its cores.

### Planted bugs

**All 114 were caught:** 76 by one of seeds 0 to 9, and 104 within 50. Each seed passed with no bug planted.

The runner took one to four minutes to build each bug there, so only 12 went through it. For 109, a scratch copy held every patched function beside the sound one, behind a switch, and was built once. Seeds were run in order, and judged by the runner's patterns. Seven bugs went both ways, and fell to the same seed in each.
On the final code every patch applies at one place, and those 109 fell to the same seeds again. So did the other five, through the runner.

Three would have failed the runner.

| patch | what was wrong | fix | seed |
|---|---|---|---|
| `wrong-proof-does-not-open` | It applied, but did not build, since a pair had become a struct. | The same bug, on today's type. | 0 |
| `order-skips-eras` | It survived 249 seeds. In two, the simulator's own check overflowed on the last era, and a panic does not count. | The sum saturates, and both seeds name promise 5. | 57 |
| `format-5-left-early` | A third of the seeds fail a check that was written for it. That names no numbered promise, so the runner cannot have counted it before. | The runner now counts that check, as it does the one on budgets. | 2 |

`forget-unsettled` and `resizing-target-counts-at-once` were still in place, but could have drifted, and now replace lines that occur once.

The slowest were `reset-names-no-version` (seed 266), `key-reads-only-home` (218), `copy-replaces-any-hold` (152) and `tpm-start-keeps-old-marks` (114). Seed 91 was the first to catch each of `damage-is-an-absence`, `failed-read-is-an-absence` and `gap-is-an-absence`, so one change to the seeds could hide all three.

### Fuzzing

No target found anything, at `737e699a`. `link` had a million inputs, `call` and `curves` 100,000, and the other eleven 200,000 each. The corpus was not replaced. They were not run again on the final code, whose rows have another encoding of an announced move.

The runner asked for a nightly compiler, which it does not need without a sanitizer.

### Timing

Both tests ran at `737e699a`, on two cores of their own, and for the first time on an Intel processor. Those were not quiet: the hypervisor took 19% of their time during the curves' test, and 8% during the tries'.

**A million tries, each with an anchor, showed no difference** between right and wrong passwords. That took 70 minutes of CPU.

| stage | median, µs | t, right against wrong | the control's t | smallest planted branch that was noticed |
|---|---|---|---|---|
| the call | 138 | 1.4 | 1.5 | 235 ns; 110 gave t = 4.4 |
| the request | 15 | −1.2 | 1.8 | 20 ns |
| frames, on six boxes | 826 | 2.1 | −1.4 | **none;** 480 ns gave t = 3.9 |
| six journals | 48 | 1.8 | 2.2 | 40 ns |

So a leak of half a microsecond in the frames would have been missed. `zero`, `memo` and `sustained` were not run.

**`constant_time` passed with IFMA and with AVX2,** at 300,000 samples for each of its 12 tests. Right against wrong gave |t| ≤ 2.0, and real secrets |t| ≤ 2.1. The planted product gave 29.5 with IFMA, and 7.2 with AVX2.
The largest other figure was −3.8, with IFMA: `Y` from secrets of zeros was 13 ± 3.5 ns faster. That is under the threshold of 4.5, but it is the test that [failed before](curves-on-avx2.md#the-safeguards), in the same direction. It is still unexplained.

### Advisories

**Neither `cargo deny check advisories` nor `npm audit` could run,** since their databases were out of reach. In their place:

- None of the 404 crates in `Cargo.lock` is yanked, and all but 18 are at their newest compatible version.
- We looked up 51 crates by hand in a stored copy of RustSec's files, which may be incomplete. The newest that we saw is dated 21 October 2026. They were those for the network, parsing and cryptography, and most of the 18. We read the newest advisory of each that had one from 2026, and took older ones to be mended. All that we read are mended in the locked versions. `deny.toml` explains the two known ones that are not.
- The npm packages are **unchecked.** `hpke` and `@panva/hpke-noble` are a few patch releases behind. The other direct run-time dependencies of the library and of the example service are at their newest compatible versions.

### The second testers' scripts

Nineteen scripts showed bugs in 0.3.0. On the final programs 16 pass as they are. `successor-rollback-loses-the-key` still shows [its known issue](bugs/successor-is-rolled-back.md), on stand-ins. The other two pass as ports. A second reader found that only their set-ups and commands differ, and no demand.

- The revocation's calls `hushvault config`, in place of the scripts that have gone.
- The one for events after a switch had no program of 0.2.0 at hand, so 0.3.0 founds its fleet in format 5. It orders format 6 before the last box is upgraded, or lets the fleet switch by itself. With 0.3.0 as the new release, it still shows the bug.

The six on size and slow disks gave these figures, on fleets of three or five boxes:

| | |
|---|---|
| from a kill to the vote, with slow reads; with syncs of 50 ms | 1.2 s; 2.4 s |
| longest with no key after a long absence | 0.3 s |
| syncs that the median call waits for | 2.8 |
| a small soak with syncs of 100 ms | none of 20,116 owed calls failed |
| three restarts, 15 s apart | all five boxes vote |

Our first run of them recorded a wrong exit status, and was repeated. By what the scripts printed, it had the same results.

### New seeds and the larger models

Only 194 new seeds fitted, from 5,000,000 and from 5,100,000, on the final code. All passed: 90 plain, 40 with hostile hosts, 24 on TPMs, 20 on the world map, 4 resizing, 12 of 15 boxes and 4 of 45. None was under load.

**The larger models were not checked.** Three of the eleven were started, and were stopped with no verdict: two after four minutes of CPU, and `three_lanes_answer_exactly_with_an_early_pardon` after 14.

The simulator has no naps, which are in the host's driver, so no seed covers them.
