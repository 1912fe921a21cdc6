# A quicker start on slow disks

**The problem.** [The soak](two-syncs.md#the-soak-on-slow-disks) allows a box 5 s to come back. With 100 ms more for each sync a start had taken 7 s, and the vault closed. By the time we traced it, other work had brought that to 4.1 s for a plain restart, and to 5.1 for an empty disk. The soak then passed, with no slack.

We logged every sync of five real boxes. A journal's job takes two, and an entry waits for half of the job before it, so a commit took 0.45 s.

| a plain restart, in seconds | before | after | what is left |
|---|---|---|---|
| until the ledgers are loaded | 1.0 | 0.75 | the chip's four syncs, one for the folder's name, one for each 32 files, and one for the journal |
| until the snapshots are taken | 1.1 | 0.9 to 1.0 | a commit that adds the learner, the lender's flush, the fetch and its sync |
| until it is seated | 1.9 | 1.0 | the swap's two commits |
| in all | 4.1 | 2.7 | |

Those are the quickest starts of the soak's first seed, on a busy machine. With an empty disk it took 4.7 to 5.1 s, and now takes about 3.7 to 4.6, or once 5.4. From a start of the whole fleet until the vault had reopened took 4.7 s, and now takes 3.0.

## What changed

- **A new file and its folder sync side by side.** Every block, segment and mark of the store took two syncs in a row, and an empty disk made about ten such files in a row. The order protected nothing, since any other thread's sync of the folder could keep the name first.
- **A restarted box is swapped in once it says that it is fit.** The leader used to wait until it had also acknowledged the snapshot and the entries after it, which took five syncs and two round trips. The voter that it replaces is dead, so that wait could help no commit. The model has always allowed a swap at any moment. A new chip and a new seat still wait.
- **The journal is read by whole blocks.** Each frame took two reads, each of which opened the file. A reopening reads the journal once for each log, which took 0.2 s each time with 35 s of light load in it, and now takes 0.03. We did not read further ahead, since a bad sector would then fail frames that lie before it.

We measured the three together. The rows show where each acts.

## Weighed, and not built

| option | saves | against |
|---|---|---|
| Skip the chip's three writes if its copies are equal. | 0.3 s | They are the second guard against [a copy that is only in the cache](bugs/chip-trusts-the-cache.md). |
| Add the learner without a commit. | 0.45 s | A new chip regains its marks by that commit, and the relays go by it. |
| Hand no log home while a box asks for its seat. | 1 s, in one start of several | A box that never gets its seat would keep every log from home. |
| Send votes ahead of a sync that is under way. | up to 0.2 s | An election has no sync of its own. The candidate must wait for its own anyway. |

## The soak

Five boxes went through 80 faults in 100 s, at 150 calls a second, on four cores of a busy machine. About 20,000 calls were owed in each run.

| owed calls that failed | before | after |
|---|---|---|
| files in memory, 100 ms more for each sync: seeds 1, 2 and 4 | none | none |
| the same, seed 3 | 132 | 187 |
| a real disk, seed 1: 0, 20 and 100 ms more | | none |

None of those closed the vault without need. Five other runs shared their cores with the simulator, and their generators were 0.6 to 3.7 s late. Four, at 100 ms, failed 15 to 33% of owed calls, and three of them closed the vault. The one at 20 ms failed 21. So on such disks a shortage of CPU still breaks the soak. The run with no delay was starved with them, and passed.
**Seed 3 fails, before and after, and not for its syncs.** It sets the clocks of three boxes of five back by two hours. Once all three are up, the fleet follows them, and denies the calls of two seconds as dated ahead. No such fault reaches a majority of 45.

## An independent review

It broke no promise, and changed no box.

- **Syncs.** No caller renames a file of the store, or acts before both syncs have returned. A new test fails each of the two in turn, and cuts the power after each success. Another puts a bad sector behind each write of a journal.
- **Power cuts.** Five real boxes on stand-ins, with 40 ms more for each sync, had wipes, an old disk and eight power cuts, four of them of the whole fleet. Some fell within 3 s of a start. The checker found no violation in 28,431 calls.
- **The early swap,** by reading. A fit box has applied the commit that made it a learner, and so all that came before its start. Any living majority of the old voters is one of the new.
- **[One signing.](bugs/second-signing.md#the-box-that-opened-a-copy-restarts)** The model allowed the new ballot already, but no scope had one order and a restart. That scope has 28,864,370 states, reaches the case, and breaks nothing. In a new scene of the simulator two boxes take a spent order, with and without old disks, and the vault stays closed.
- **A roll from 0.3.0,** back, forward again and into format 7 failed none of 24,006 calls. The script then stopped, since its own generator started too late. It now allows 12 s for that, not 5.
- **Overload** did not confirm that full boxes rest. Five boxes were short of CPU, and a link was cut in their sixth second of overload. Two of them still began a bypass. Their generator was up to 7 s late, so gateways may have kept them from being full. No answer was wrong in 91,200 calls.

No TPM ran but the simulator's.
