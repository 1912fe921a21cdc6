# Carried heads, and lanes that forget

**The problem.** Accounts are moving to [segments](segments.md) on the disk. But every box rules on every command, and must not wait for a disk to do so: 45 boxes would each read for each try, and one slow disk would hold up a log.
A try also looked at five lanes and at home, which would have been 20 reads. So the box that takes a call reads the account once, and its commands carry what it read. [The proofs](../docs/proofs.md#heads) have the rule.

## Choices

| choice | the other options |
|---|---|
| **One window for a log, counted in entries, and one stamp for each log in a batch.** | A floor for each partition, which rises 64 cuts after its own, makes rulings depend on the schedule of merges. A stamp in each command costs 5 bytes each. |
| **A request brings its read, and each step lays memory over it.** | A table of pinned heads in the ledger would cost every follower a lookup for each change. |
| **Lanes forget after five seconds.** A lane has about 60,000 rows of 32 bytes at peak. | After 30 minutes, as first planned, that is 22 million, or two million with a cap. Their heads have left memory by then, so each would take a read, and a restart would replay them all. |
| **Charges are kept apart,** 9 bytes each, in two generations of ten minutes or 917,000 tries. | Only refunds needed the 30 minutes. Refunding at home would take no lane's memory, but would credit another log than the one that was charged. |
| **One box looks through a lane,** and both finishes what was left undone and earns the `Forget`. | Before, all 45 looked at each held try, and a restart kept only the last 32,768. |
| **A floor that has passed a tally shuts the lane which that tally names.** So a late tally keeps its stamp, in 6 bytes. | A lane that has forgotten its copy looks open. Sending the copies again would cost an account with nine wrong tries three more commands and rows for each pardon. |
| **A `Forget` is proposed 3 s after it is earned.** | At once, its floor would void every attempt that is on its way. |
| **A ticket carries the whole head if that fits,** which it does with up to four wrong tries and no change. | A digest with a byte of each id always fits. But a wrong try needs the whole head for its tally, and half the tries are wrong. |
| **A ticket's key is derived from its contents,** which frees 32 of its bytes. | Deriving it from `y` needs a second way for tickets that have none. |
| **A head lists its last two writes, and older ones have rows.** Only an account with such rows takes a second lookup. | With only the last one, every erasure makes a row. |
| **Closing is one command at home,** which needs no head. | It used to be a last fence in every lane, which a lane would now forget. |

## Reads for a try

By arithmetic, for accounts that have had ten recoveries with a quarter of their tries mistyped: 74% have four wrong tries or fewer. So a try reads 1.26 times, and once more for each of those reads that finds a young row without a record.
An account that has been changed fits with two wrong tries. A kernel test counts the extents: one for the `open`, and none or one for the `finish`.

## What gets weaker

- A typo is refunded only within 10 to 20 minutes, or 917,000 of its lane's wrong tries. Before, there was no limit.
- A rollback that undoes a deletion or a tally at home alone used to be put right from the lanes. Now that works only for the last five seconds. A rollback of all five logs always lost them. [Lockouts and deletions have since got tombstones.](bugs/lanes-forget-a-lockout.md)
- A lane that hosts keep from forgetting stops at 917,000 rows, and declines attempts. Fences and copies stop at twice that.

## The model

`crates/sim/tests/lanes/forgetting` has shut lanes, copies, floors, changes, carried heads and one uneven rollback. Boxes may go by any earlier state of each log.

| lanes | limit | with | states |
|---|---|---|---|
| 2 | 3 | forgetting | 44,742 |
| 2 | 2 | copies sent ahead | 1,986 |
| 2 | 2 | a window that moves | 5,782 |
| 2 | 2 | a change | 180,488 |
| 2 | 2 | a rollback | 396,049 |
| 5 | 10 | all of those, and three changes | 100 random histories |

A lane's history is cut off at twice the limit, since it could take a copy and forget it without end. Each of 17 broken rules is a test. Three were in no earlier study:

- A right try must read home as far as every lane's floor. Otherwise it misses a guess whose hold it would have seen.
- A box may take a lane for shut only if it has itself read home as far as that lane's floor.
- A floor does not shut a lane that still holds a try with no tally.

Dropping a charge is the same as a refund that never commits, which the model of refunds already has. As a step of its own it took that model to 31 million states, found nothing, and was taken out.

## The simulator

Its windows are 16 to 24 entries in five seeds of six. It keeps every head that each account has had, and checks each carried head and each forgotten row against those.
In seeds 0 to 299, 300 read segments, 257 forgot rows and 136 voided commands.

| planted bug | seeds of the first 40 that catch it |
|---|---|
| `carried-head-beats-memory` | 37 |
| `shed-within-the-window` | 26 |
| `stamped-when-sent` | 23 |
| `read-outlives-memory` | 15 |
| `head-outlives-the-window`, `memory-before-the-stamp` | 14 each |
| `forget-untallied` | 12 |
| `final-only-if-held` | 3 |
| `older-writes-are-not-read` | 2 |
| `forget-unsettled`, `forget-sets-no-floor` | 1 each |
| `failed-read-is-an-absence` | none, and 3 of the first 120 |

A window must outlast a commit. With syncs of 600 ms, one of 16 entries voids every tally, so the tests of slow disks use the usual one, which is 12 s of a busy log.

## What a follower pays

Not measured fairly. `consensus::tests::cost` merges nothing, so its frozen tables pile up, and a lookup that misses asks each of them. With seven tries in 15 wrong, on a busy machine, it took 2.6 µs a try in its first round and 8.7 in its second, against 1.5 to 1.8 for the old store.
Those lookups were 70% of the profile, and the lanes and charges 5%. A real log at peak has about 65 frozen tables in its window, by arithmetic: one or none for each partition of a large fleet, but dozens in a small one.

## Wrong guesses

- A box that is behind a ticket's stamp reads the disk. We planted the opposite as a bug, and 200 seeds did not catch it. It seems harmless, since that head is true after the box's own stamp. The check stays, because the proof is shorter with it.
- A row that a `Forget` keeps gets a new index, and the box then dropped what it had read for it. With no wait before a `Forget`, it read and dropped for ever, and a wrong try stayed off the count. Six of 300 seeds found that.
- A barrier was first told from other requests by its account. The tests use that same account, and so lost their reads.
