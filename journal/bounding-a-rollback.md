# Bounding a rollback on TPMs

## The problem

A TPM wears out, so the marks live in a file, and the TPM's counter only makes old copies of that file worthless. The counter
advanced on a timer. That showed that a believed copy was *written* recently, and not that it described a recent commit.
[A review](tpm-attacked.md) undid any length of time in two ways: by putting the marks back at each restart, and by keeping chips out of
touch and using them in turn. A second review used a rollback to bring retired custodians back into office. They signed the
reopening themselves, approved a program of their own, and read the root.

## The rule

Call a chip's *floor* its marks at the moment when its last finished advance began. Every copy that it will ever believe is at or above
the floor, or says that the marks are lost. A chip that has lost its marks accepts no order.

1. A leader appends an empty entry every 10 s by its monotonic clock, and Raft begins each term with one. So the empty entries are a clock.
2. The journal counts, for each log, the empty entries that it has written above the floor. It acknowledges nothing while a count is over 148.
3. These each count as more than 148: an amendment, an empty entry after an amendment that may be uncommitted, a log's first snapshot in a start or an era, a copy that is opened, and an era's first entry.
   Any other snapshot counts as the empty entries that it skips, [since a later fix](bugs/forced-snapshots-wear-a-tpm.md#why-the-bound-is-as-it-was).
4. At a count from 138 to 143, drawn at each start, an advance begins in the background.

## Why it is enough

A reopening needs 23 chips to accept its copy. Take the last committed entry of a log. One of the 23 acknowledged it, so the copy is at or
above that chip's floor. Each entry above the floor was written, or skipped, by the incarnation that acknowledged, since an incarnation begins with a snapshot
or a copy, and rule 3 then raises the floor. So each was counted. What was served after the copy therefore holds at most 148 empty entries, which part it into
149 stretches of at most 10 s: **24 minutes 50 seconds.** And it holds no amendment: a majority has a floor at or above the amendment,
in the term that committed it, and by Raft's rule for elections every such copy has the amendment.

- **Restarts** do not help. A start believes old marks, but acknowledges nothing until it has advanced with new ones.
- **Cutting off** does not help. A chip counts the log's time and not its own, so it finds out how far behind it was as it catches up.
- **Handing over** does not help. A term begins with an empty entry, which pays in advance for its first 10 s.
- **Forks** do not help. Nothing is numbered, so there is no number for a fork to reuse. An era's first entry puts the era before it below the floor.
- **New chips** do not help. The copy has every committed amendment, so the seats that count in it have had one chip from there to the end.
- **Stopping does stretch it on the calendar.** An operator who lets a log serve for 10 s in every hour can undo six days, in which it served for 25 minutes.

No amendment is ever committed but not yet safe. So it does not matter who hears of it first: `order submit`, a statement, a new chip
that gets the secrets, or a TPM that seals the root for a new release. Each of them already believes only a box of the fleet, which tells only of commits.

## Options

Only the chosen one was built. The others were weighed by argument.

| option | |
|---|---|
| Each entry carries the time since the last, and minutes are numbered | It changes every entry and snapshot, and forks reuse the numbers. Empty entries need no format. |
| An amendment commits as usual, and is reported once 23 chips sign that they advanced past it | No try would wait. But it needs a new signed message, and everyone who acts on an amendment would have to wait for those. |
| Keep `order sign --since` as well | It rested on the custodians' habit, and retired ones have none. It went, with the statement's positions, the timer, and the halt for an overdue counter. |
| Advance at every new term | It closes figure 8, below, without knowing the commit. But a rolling restart makes many terms, and each failover would wait for the TPM. |
| Exempt learners | It saves nothing in the worst case, in which each log is seated at a different time. |

## What went wrong on the way

- **The first draft missed figure 8 of Raft's paper.** An amendment is written in term 2 and committed in term 4. A copy from term 3 lacks it, and yet is above a floor in term 2.
  Hence the second item of rule 3. Only a unit test shows it; we have not seen a seed reach it.
- **That item could stall a log for good,** by our reading. The first entry of each term waits for the TPM, and the answers to heartbeats waited behind it, so a TPM that is slower than
  an election would depose every leader. On TPMs those answers now go at once until the term has committed something.
- **Logs that always grow cannot be reopened.** At first a leader kept time even in a closed vault. In the simulator's first 400 seeds with amendments, 3 could not reopen:
  some logs still had leaders, and outdated every order. Restarting all boxes before each order made it 10, since that wipes the objections from which the next order
  is drafted. Now a leader keeps time only while the vault serves or it has a command to append ([at first](tpm-bound-reviewed.md), only while it served itself). A vault that does serve must be restarted before a reopening, as one under load always had to be.
- **The simulator assumed logs that come to rest.** Half the seeds failed its check that all boxes are level, and those whose leaders keep 100 bytes chased snapshots for ever.
  With `--tpm` it now waits for a fixed index, and such seeds have a bound of 90 s in place of 7.5 s.
- **Wear.** A start advanced twice, and now may advance once more for each log. That came to 524,000 writes in ten years. The second advance was there to kill a copy that was written
  for an advance that never came, which the journal's first advance does too. Without it the worst case is 487,536, up from 383,569.

## What it costs

During an amendment every try waits for a few TPM writes, and all TPMs write at once, as they do at a reopening. A power cut then relies on their counters surviving a torn
write, which the TPM's specification demands and we cannot test. [Long cuts, again and again,](bugs/long-cuts-wear-a-tpm.md) took more writes. Mending that made the entries a second apart, and every count here ten times as large.

## The bound and the wear, as built

1. Each leader appends an empty entry for every second of service, and when its term starts.
2. A box acknowledges at most 1,480 of those, counting any that a snapshot skips, without incrementing the TPM's counter. An amendment, a start's first snapshot and a new era each need an increment too.
3. Any majority that accepts a reopening includes a chip that acknowledged the last commit, and that chip refuses a log from before its last increment.

Ten years take 499,009 writes, with an increment every 23 minutes, ten starts a day (at most 6 writes each), a reopening a day (8), an upgrade a week (27), and an epoch with each upgrade and each month (12). Returning from a long cut takes one write, and after 64 of those a box gets only one in 25 minutes.
