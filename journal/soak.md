# The soak, and what it found

**The problem.** Our fault runs were short and scripted. None had a full disk, a one-way cut, a wrong clock or a power cut under load, and
none asked whether people were *served*: the history checker is content with a vault that refuses everyone. [docs/benchmarking.md](../docs/benchmarking.md#the-soak) says
what the soak does now.

## Choices

**A soak is a workload.** The command only draws a file. So `bench` and the rehearsal run the same faults, and one piece of code judges both.

**Power cuts come from a preloaded library.** SIGKILL keeps the page cache, so it tests no sync. A switch in the box would put test code into
the program that auditors read. A file system of our own, or a device that drops writes, would need root. The library is 160 lines of C, and also gives one
process a full disk or a wrong clock. In the first run single cuts lost from 0 to 132 writes. We built none of the alternatives.

**"23 boxes connected for 5 s" may be other boxes from one moment to the next.** Asking for the same 23 over a call's whole 15 s would excuse most
of a storm. We also do not ask the boxes whether they are seated or ready, or a slow rejoining would excuse itself.

**The baseline for memory needs full logs.** Each log keeps its last 16 MiB in memory, and a new fleet has yet to fill that. Before the first full run we
lengthened the first calm from 15 s to 30 s and raised the accounts from 100,000 to 500,000, where we could have raised the limit.

## What it found

**One wrong clock turned a site's people away.** The first run had 15 boxes and 150 faults, and 727 of its 33,604 owed calls failed; 703 calls were `denied`. A box whose clock is past
a token's expiry denies it. That answer is sealed and comes from the fleet, so a phone believes it, and gateways go on choosing the box.

| option | |
|---|---|
| A phone asks a second site before it believes a denial. | Every client changes, and every real expiry costs a trip to another site. |
| A box with a wrong clock stops serving. | It needs its peers' time all the same, and loses a box. |
| **A box goes by the median of its peers' clocks.** | Chosen. Pings carry the time, and are now sent on busy links too: 8 bytes a second. |

A box keeps its own clock while that is within 10 s of the median, since pings tell whole seconds and come late. The same seed then had no failure in
30,293 owed calls. This is no defence against an attacker, who has every host. A gateway has no peers to ask. With a wrong clock it refuses passes, and phones go to another.

**The check of service fails when it should.** Besides that run, a test pauses three of five boxes behind the soak's back. So does a starved machine: with a load average of 150 on
32 cores, and no fault in force, 45 boxes failed 4,150 of 63,468 calls.

**The power cuts bite.** We took the sync of its files out of a box's disk, and left the chip's. After one power cut of five boxes the reopening was
refused, because the chips had acknowledged more than any disk held, and the soak failed.

## The full runs

Each had 45 boxes, 10 gateways, 1,000 faults in 600 s, 1,600 honest calls a second and a real disk. Each seed ran once. The machine had 32 cores and was
shared, with a load average of 40 to 250. After the starved run above, we gave the soak's processes a higher share of the CPU than the rest (a
scheduling group at nice -10), and left its load as it was.

| | seed 1, at 37fe747 | seed 2, at 974b6e5 |
|---|---|---|
| calls checked, and violations | 1,637,879, none | 1,644,382, none |
| seconds in which answers were owed, of 660 | 538 | 541 |
| owed calls, and those that failed | 771,170, none | 776,320, none |
| the slowest owed call | 3.14 s | 3.18 s |
| other calls, and those that failed | 174,592 and 18,686 | 171,060 and 14,869 |
| the three reopenings | 3.2 to 6.3 s | 2.4 to 8.3 s |
| the largest box, MiB | 140 to 174; limit 202 | 137 to 186; limit 199 |
| the largest gateway, MiB | 68 to 73 | 68 to 71 |
| most open files in a box, and in a gateway | 133 to 132; 67 to 67 | 133 to 133; 67 to 67 |

In seed 1, 3.5 faults were in force on average, and outside the outages up to 22 boxes were unsteady at once. Its power cuts lost 21,960 writes.
Nearly all of the failures in outages are calls that the generator dropped, because all its sockets were held by people who were waiting.

**Memory passes, and yet does not end where it began.** The largest box gained 34 and 48 MiB, of which the ledger can explain 11 at most. In seed 1 the largest
stood at 168 MiB after 205 s of its life and at 175 after 433 s, which looks more like a high-water mark that the allocator keeps than like a leak. We have not
traced it, and a slow leak could hide in the margin.

## On 45 machines: the check of memory fails

One run at `f11f4ac`, at peak, on the machines of [the runs of sealed calls](runs-of-sealed-calls.md#conditions): 30 calm seconds, 100 faults in 180, and 30 calm ones.

| | |
|---|---|
| calls that were owed an answer | 5,832,635; none failed, and the slowest took 2.2 s |
| the other 1,065,508 | none failed either. The custodians reopened the vault 3.4 s after they were asked, and p99 was then 5.7 s |
| the history | no promise broken |
| most open files | a box 142, then 141; a gateway 90, then 93 |
| the largest box | 236 MiB, then **409**; the limit was 394 |
| the largest gateway | 70 MiB, then **137**; the limit was 104 |

A gateway's memory rises in steps, at a fault, and is flat in between. Every box grows steadily by about 100 MiB, which is near what the check allows
for the ledger, and a few have a step of up to 100 more. So it looks like a high-water mark, and not a leak: no table shrinks after a crowd, and the
allocator keeps what is freed. That is a reading of the curves, and was not proved. We have not changed the limit, and have not run it again.
The next thing to try is to shrink the gateway's `Expiring` maps and the boxes' outboxes once they are empty, and an allocator that gives pages back.

## On the new store

Five cores were free. With 45 boxes they were full while the accounts were enrolled, and we stopped. So both runs had `--boxes-per-site 3`, and otherwise the usual load, faults, seed and checks.

| | before [the work at size](a-billion-accounts.md) | after it |
|---|---|---|
| conditions | files on a disk; compilers and a fill on the same cores | files in memory; the cores to itself |
| p50 in the first calm, and the generator's lag at p99 | 268 and 113 ms | 125 and 2.6 ms |
| wrong answers | none | none in 1,635,324 calls |
| owed calls, and those that failed | 741,266 and **91,303** | 752,803 and none |
| the slowest owed call | **19.3 s** | 4.7 s |
| the largest box, KiB | 192,252 to 213,236 | 206,188 to 222,280 |
| most open files in a box | 137 to **158**; limit 153 | 64 to 64 |
| the three reopenings | 4.5, 20.0 and 4.3 s | 9.0, 18.9 and 3.8 s |

**The first run failed twice over.** The open files were [a bug](bugs/open-files-grow.md). We put the failed calls down to the lack of CPU, since the generator itself ran seconds late. No fix was aimed at them, and the second run changed both the code and the conditions.
A sixth of the CPU went into creating files, which the stand-in chip does at each sync.

**The second reopening took two ballots.** In the second run, log 4 never opened in the first era, and the boxes tried again 15 s later. Its leader had survived the outage with a disk that had been damaged a minute before.
Probably the ballot named that box's copy, which it could not read back. No check bounds a reopening's time.

## On 45 boxes and the new store

The soak passed at its first run on `6c5cb942`, with its defaults. It had 18 cores, and its files were in memory.

- There was no violation in 1,642,876 calls. None of the 774,189 owed calls failed, and the slowest took 2,050 ms.
- Of the other 171,529, 14,986 failed. The generator dropped as many, and was 294 ms late in its worst second.
- The three reopenings took 4.1, 3.8 and 3.5 s.
- The largest box grew from 184 to 208 MiB, and from 119 open files to 124. Gateways did not grow.
- In the calm afterwards, the 148 right tries after eight or nine typos had a median of 180 ms, against 93 to 96 for all others. We presume that [faults had sent their typos to other lanes](where-the-milliseconds-go.md#after-nine-typos).
