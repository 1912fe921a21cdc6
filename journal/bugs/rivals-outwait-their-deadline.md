# Calls that raced a write reached their deadline on slow disks

**How it showed.** Calls that raced a write on one account ended `unknown` after 10 s. No guess was lost, and no answer was wrong. Independent audits found it, and [their runs](../check-of-promises.md) are recorded.

- In the scene `slow_disks` of `verification/faults`, every sync of a box's disk takes 400 ms more. An account with three writers finished a write each 3.2 s.
- In the older audit's `rough.py`, one site is slow and loses a fifth of its packets, eight boxes' syncs take 200 ms more, and then three leaders are slow.

**Cause.** Writes run one at a time, and each waited for more than safety needs.

1. A change took four commits in a row: its attempt, and [the three steps](../../docs/proofs.md#changes). In `slow_disks` each takes 0.8 s, since an entry waits out the sync that is under way, and then its own.
2. A box made three syncs in a row for each acknowledgement: the journal, and then [each copy of its marks](chip-falls-back.md). `rough.py` slows the chip's file too, so a commit took 1.2 s there.
3. A box waited for one lane's fence. If another's came just after that, it proposed that fence again, and waited one more commit. This was found by reading.
4. A write that could still be compared took its place in line only after that commit, so a later write could get ahead of it.

**Fix.**

1. A write that need not wait is judged with home as its lane, and if it is right, the same command takes step 1. That is what the two commands would do in a row, which the models allow already, so they are unchanged.
2. **This was undone.** The first copy of the marks was synced while the journal was, which [could close the vault for good](early-marks-close-the-vault.md). [Two pairs of copies](../marks-in-pairs.md) later saved that sync safely.
3. A request that waits for fences looks for them at each tick.
4. A write that must wait takes its place while it is compared.

Two ways were weighed and not built. A settling could share its commit with the next write, but no recovery would then find the record in force. Both copies of the marks could share one sync, with a third to outlast a power cut, but damage to those two would then set the marks back unnoticed.

**Cost.**

- The logs have a new command, so the disk and the links are version 4. A batch holds 896 commands, where it held 1,024.
- A write with a wrong password now puts its sealed record in the log too, as an enrollment that loses does, and spends the allowance of home and not of the nearest lane.
- A recovery has two commits' time between one write's settling and the next one's fences, where it had three.

**Later,** [answers and turns came before the settling](../answer-before-settling.md), so four rivals take nine or ten commits, where they took twelve. Writes still run one at a time, so enough of them reach any deadline.
A write takes one more if home holds a try that is not pardoned, as it may for good from an account's sixth wrong guess on.

**Test.** `three_rival_changes_end_within_ten_commits` in the kernel's `requests/tests/turns.rs`, `a_write_that_is_being_compared_is_not_overtaken_by_one_that_comes_after_the_fence` beside it, and those in `writes.rs`.
`four_rival_changes_end_within_ten_commits` failed before that.

**Runs.** Those with fix 2 predate its undoing. All had 15 boxes, on 16 cores that other work shared, at a load of 85 to 270 for the machine's 32.

| fixes | tool | seeds | result | longest call under the slow faults, s |
|---|---|---|---|---|
| none | `slow_disks` | 1 | passed | 9.3 |
| 1, 3 | `slow_disks` | 1, 2 | passed | 8.1 |
| 1, 3 | `rough.py` | 7101, 7102 | failed: 11 and 13 not served | 10 |
| 1, 3 | `rough.py`, two at once at a load of 270 | 7004, 7005 | failed: 934 and 209 not served | 10 |
| 1 to 3 | `slow_disks` | 3 to 6 | passed | 8.8 |
| 1 to 3 | `rough.py` | 7101 | passed | 7.6 |
| all | `slow_disks` | 5, 7 | passed | 8.6 |
| all | `rough.py` | 7005 | failed: 1 not served, by [another bug](other-key-loses-every-race.md) | 10, and then 8.2 |
