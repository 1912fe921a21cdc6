# Bugs found by simulation

`hushvault simulate` was the core's first test. Seeds are for 5 boxes, and all are in
`crates/sim/src/once-failed.txt`. A seed replays exactly on the code that it failed on. Once the core's timing
changes it is another run of the same plan, so the list is a weaker guard than a fresh batch of seeds.

## In the core

1. **A restarted box never got its seat in an idle log** (seed 0). After a snapshot, Raft keeps a follower in its probing
   state until the next entry, and the leader swapped in only followers that were past probing. A learner that has
   everything committed now counts as keeping up.
2. **Two candidates split the vote forever** (seed 13). A deposed leader ranks itself first, and so does its successor,
   which leaves it out. With a bare majority alive they stood in step for 80 terms. A candidate that has not won now adds
   a jitter, hashed from its id and term. This bug and the first failed 22 of the first 300 seeds.
3. **A read error could delete the copy that a mark names** (seed 30278, by the check that an honest disk is never behind
   its chip). A segment that could not be read looked empty, and was pruned. Nothing is pruned now while the disk seems
   to be behind the chip.
4. **An honest reopening hung when only a refusing box had the named copy** (seeds 9340 and 16260). Its chip was ahead in
   some log, so it dropped the order. Such a box now counts the others' acceptances, and opens from its copy once they are
   a majority. So does a box that another log's leader brings into the era before the order arrives.
5. **One damaged disk and a power cut lost an acknowledged key** (seeds 3717 and 5550, by the closing audit). The freshest
   box had moved the enrollment from its journal to its shelf, where the damage hit it. The others held it only in their
   journals, and threw those away for a snapshot. Now every box starts the new era with its own copy, though only the named
   copy may stand for election, and Raft keeps what matches. 100,000 seeds had missed this. We suspected it from reading
   the code, and added an ending that cuts the power under load; then 2 of 15,000 seeds found it.
6. **The vault stayed closed when the freshest copy stood on ledger blocks that were gone** (seed 17337). Every draft named
   that copy again. A box that lacks a copy's blocks now stops offering it, and the next order names the next best.
7. **A log stopped for good, with a bare majority alive** (seed 79262, the one failure in 100,000 on what we took for the
   final code). A lagging voter was fetching the blocks for a snapshot whose leader had since died. The others held those
   entries but did not know them committed, and could not commit without that voter, which kept to its first snapshot. A
   later leader's snapshot now replaces it.
8. **A handover crashed its heir** (seed 2591, after over 200,000 others had passed). Raft panics if it stands for election while a
   snapshot is on its way to the disk. We had guarded the timeout, but not a handover that arrives late. It is now ignored.
9. **A box that lagged called itself ready** (seed 60683), and left a call `unknown`. The seed passed again when the timing changed,
   and we let it go. It was the only sign that the simulator gave of [a far worse fault](after-an-outage.md). Such a box now refuses.

Those found since calls are sealed are in [a hostile gateway](a-hostile-gateway.md#what-it-found).

## What guards them now

The seeds have become other runs, so we put bugs 1 to 8 back, one at a time, and ran seeds 0 to 499. **Six of the eight passed.** Each of
those now has a unit test in the core, which fails with its bug put back.

| bug | seeds of 500 | guard |
|---|---|---|
| 1 | 29 | those seeds |
| 2 | 12 | those seeds |
| 3 | none | `a_segment_that_could_not_be_read…` in `disk/journal/tests.rs` |
| 4, 5 | none | `vault/tests.rs`. For 4 it has the box that refuses, but not the one that the order reaches late. |
| 6, 7, 8 | none | `consensus/tests/restoring.rs` |
| 9 | not tried | `a_follower_that_is_far_behind…` in `consensus/tests/laggards.rs` |

## In the checks

- The history checker did not allow that an enrollment is committed, loses its answer, and finds on its retry that guesses
  have locked the account (seed 213). That enrollment may now be the account's maker.
- The simulated client took `no_account` from one box while its proof was on the way to another (seed 23221). The real
  client does not, and now neither does this one.
- A box that lost its seat to a clone reports ready until it applies that swap (seed 3514). The ending now demands that
  all boxes have caught up before it takes a minority away.
- The audit demanded a key whose every copy the operator had destroyed (seed 78732). It now demands every key unless a
  majority of the disks was unsound at one time. What does come back is still checked.
- The ending began while a false order still waited behind a slow disk (seed 64064). It now waits for such jobs.

## Not fixed

A chip that accepts an order which never reaches a majority has left its era for good. The others go on serving, and that
box gets its seat back only by another reopening, which `reopen --stranded` asks for. [This was mended later](bugs/stale-order-strands-boxes.md).

## Can the checks fail?

Each bug was planted by hand, before tries were judged in lanes, and run on seeds 0 to 999. They are now patches, and
[docs/testing.md](../docs/testing.md#planted-bugs) has their present figures.

| Planted | Seeds that failed | Mostly by |
|---|---|---|
| answering before the commit | 994 | an answer needs a majority of marks beyond its request |
| acking before the sync | 343 | the same |
| no sync in the journal | 471 | an honest disk is never behind its chip |
| the same Raft id after a restart | 790 | a panic in Raft |
| a success resets the count | 851 | the count of all verdicts, delivered or not |
| a retry is charged twice | 801 | a key under a spent try; the history checker |
| reopening without marks | 8 | ledger digests differ |
| `no_account` without a barrier | 942 | an answer needs a majority of marks beyond its request |
| an error on the identity point | 514 | no error to a well-formed request |
| a right proof makes its command a byte longer | 108 | the twin run with the opposite password |

## The first version's seeds

| what | size | result | record |
|---|---|---|---|
| simulator, 5 boxes, at `6758e66`'s core | 100,000 seeds, 708 simulated hours, 1,139,198 faults | none failed | |
| 45 boxes, likewise | 1,000 seeds, 7.5 hours, 12,323 faults | none failed | |
| with amendments, likewise | 20,000 seeds, 162 hours, 230,488 faults | none failed | |
| simulator, 5 boxes, at `2cf9e5a` | 10,000 seeds | a late handover crashed a box; fixed | [bugs found](bugs-found-by-simulation.md) |
| the same at `4e6bf93` | 100,000 seeds | one failed: a lagging box left a call `unknown`. Such a box now refuses | [after an outage](after-an-outage.md) |
| simulator, 5 boxes, with the checks above | 25,000 seeds, 174 simulated hours, 281,456 faults | none failed | [review](test-changes-reviewed.md) |
| the same, with amendments | 1,000 seeds, 9 hours, 11,377 faults | none failed | |
| simulator, 5 boxes, before lanes' comparisons were counted | 100,000 seeds, 632 hours, 1,132,308 faults | one failed, by a mistake in the ending | [bugs found](bugs-found-by-simulation.md) |
| simulator, 45 boxes, likewise | 1,000 seeds, 7 hours, 12,189 faults | none failed | |
