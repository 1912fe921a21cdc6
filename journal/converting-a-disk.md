# Converting a disk of release 0.1.0

**The problem.** That release kept a list of facts for each log, records in slots, and five minutes of entries in a journal. The new store needs segments, sorted by account, and commands that carry their heads.
The upgrade may take one stop and one reopening. The old program must work until then, a box may be behind, and no old disk may give a guess back.

The hard part is the journal's end. Boxes stop at different entries, and none knows whether its last few were committed. At 80 ms between sites and under load, that was 36 to 42 entries a box.

| option | why it lost |
|---|---|
| Keep both stores in the kernel, and migrate by rolling restarts | Twice the trusted code, for one upgrade. |
| Convert after the reopening, at its first entry, so that all boxes write the same files | The old rule and tables stay in the kernel. A box behind the leader's checkpoint needs the old snapshots, and if it is one of a bare majority the vault never opens. |
| Demand a quiet stop | A journal names its last commit only in its next write. And a power cut is a stop too. |
| Convert at the end of the box's own copy | Raft takes a copy's base for committed. And see the next. |
| Turn each late entry into the rows that it changes | This was the plan at first. But it rules on attempts that may never commit. A host could then fill an isolated leader's journal with guesses, convert it, and read the verdicts from the sizes of files. |
| Put all late entries into one self-contained command, in the era's first entry or the copy's last | Every holder of the copy must write the same first entry. And the copy's last entry may be cut off by a leader with a shorter one. |
| **Convert at the last entry known to be committed, and translate the rest** | |

A translated entry has today's commands, with heads as they were at the conversion. So it needs no new way of applying: the stamp, the window and memory do what they always do. Lanes' rows are carried too (`Recall`).
One box's translation must work on another's conversion, since Raft mixes them. So the first block has every row that changed within a window. It also reaches back 64 old blocks, so that a box which stopped earlier catches up by it, and fetches no segments.

Boxes drop different lane rows, since each goes by its own five logs. Their rulings would then differ. So a log voids new commands until its leader has named the rows that stay (`Takeover`), which takes one commit.

**Sorting.** The old files are in the order of time. Reading each slot in the order of accounts is 600 million random reads. Holding all heads in memory takes more than the old store did. So facts and records are spilt, sealed, into up to 256 groups for each log, and each group is sorted in memory.
That takes room for about three times the old files, which is checked first. An interrupted conversion begins again, as does every start before the reopening: the old release may have run meanwhile.

**Measured,** with a debug build on a busy machine and files in memory: 20 million accounts, nine in ten mistyped, took 71 s, 14 µs of CPU each, and 860 MB. The old files had 5.0 GB and the new ones 4.1. They then loaded in 0.05 s.

**What went wrong.** The first version dropped every charge at the takeover. The kept fleet has a retried typo whose refund the old release made after its reopening, and the test of totals found it missing. Rows that two lanes hold now stay, with their charges.

**What it does not do.** A record that is not in its slot becomes an empty one, and its calls go to another box. A typo from before the stop is not refunded by a right password after it. A box with one log far behind the others cannot tell what its lanes may forget, and takes those logs from its peers.
