# Gathering calls

**Problem.** On 45 boxes at a quarter of peak, the calls' threads take 390 µs a try, against about 120 in full batches. A try's command leaves only at the next beat, so haste seemed to buy nothing.
The aim was under 170 µs at 1,600 tries a second, for at most 2 ms more wait.

**It is missed, and the gathering is not kept.** It reached about 190 µs. It saves 4 to 21% of the calls' CPU, which is a third of the fleet's, and adds 1 to 2 ms.
[A longer beat](a-common-beat.md#measured) saves more for each millisecond, and takes no code.

## How it was timed

Five boxes, each with one thread for calls, shared four cores of a virtual Zen 4 with their gateways and the load. One box took all calls, which were right tries, for 5 or 6 s. Boxes had LTO and jemalloc, their files were on ext4, and their syncs were skipped.
The rest of the machine was busy, and its host stole between none and 40% of those cores. A stall bunches calls, so it flatters a box that does not gather. **No run had 45 boxes, or a quiet machine.** None had a violation.

## The designs

| | commit |
|---|---|
| **Rounds.** The beat is cut into slots of 2 ms, and the calls of one begin together in the next. One slot ends just before the box's batch leaves, and its finishes go first. A link is out of `epoll` between slots. | "Begin a box's calls in rounds of 2 ms, and leave its links unread between them" |
| **Finishes aside.** On top of that, finishes wait for the beat's last slot but one. | "Try putting finishes aside until the end of the beat" |

These runs were by turns, with real phones and at most 1% stolen. Each cell is the calls' thread in µs a try, its wake-ups a second, and the median wait in ms.

| tries a second | at once | rounds | and finishes aside |
|---|---|---|---|
| 1,600 | 214; 2,160; 98.5 (the generator was 13 ms late) | 204; 1,480; 97.2 | 203; 1,280; 98.0 |
| 1,600 | 231; 2,370; 93.1 | 189; 1,300; 93.9 | 183; 1,080; 94.6 |
| 800 | 309; 1,880; 93.1 | 295; 1,420; 94.8 | 285; 1,190; 93.6 |

With 2 to 41% stolen, rounds saved between nothing and 22%, and the median moved by up to 4 ms, or more in the worst runs. The vault's thread woke a third less often, and saved between nothing and 13%.

| other steps, on noisier cores | |
|---|---|
| links that are read at once | about 15 µs more, in two runs; none in three with slots of 3 ms |
| slots of 3 ms | 179 µs against 195, in one run. Earlier builds with such slots waited 3 to 5 ms longer. |
| finishes aside, beside a fleet without, at 1,000 a second | 7 and 18 µs less. A try for a far lane would miss the batches that a tally hurries. |

## Wrong guesses

- **That a call can wait for free.** Only a `finish` can. An `open` comes before the phone's turn, so its wait adds in full, and it has the key exchange, the token, the page and a crossing to the vault's thread. In 2 ms only three gather, of the eight that fill a vector.
- **That calls were alone.** A gateway's own rounds, and the time that a box spends on one call, bunch the next. A box at 1,600 a second woke fewer than 2,400 times for 3,200 calls and their outcomes.
- **That the outcomes of a commit came singly.** They already make one round.
- **That a disk in memory is neutral.** `tmpfs` refuses a read that must not wait, so each page went to a blocking thread. That added about 800 wake-ups a second, and 18 µs a try, in one pair of runs.

## What would gain more

A try costs the calls' thread about 310 µs at 800 a second, 220 at 1,600, and 80 at 6,500. So fewer boxes should take a site's calls.
A gateway gives a box 80 calls a second for each percent of load that it has to spare. That suits a try of 250 µs, and one more try now costs a whole box about 150. By that arithmetic a box of one core gets only 1,100 tries a second. We did not try a higher rate.

## A nearly full box

One box of three had a core to itself, with lean phones and nothing stolen. The builds ran by turns, each under its own generator. That was 9 to 340 ms late, so only the CPU time holds.

| | tries a second | µs a try, all threads | of those, the calls' thread |
|---|---|---|---|
| 0.3.0 | 3,600 | 214; 241; 242 | 180; 208; 210 |
| [with the audited vectors](a-try-after-the-audit.md) | 6,500 | 100; 104; 97 | 82; 84; 77 |

That is 2.1 to 2.5 times, against an aim of three. The code is the same that took 141 µs on busier cores, and nothing here has made it faster.

The profile is flat. In an overload the curves had 24%, the vault's thread 23, allocating and copying 9, the system 9, ML-KEM 6 and the hashes 6. In a lighter run no caller of `memmove` had 0.4%.

With AVX2 a product is about 215 vector instructions, by our count of its machine code. Only 25 could go: they take the doubles' exponents off each column.
Exponents that cancel would need a constant that a double cannot hold. So we left it.

## A follower

`cost_of_applying_a_try` now times each kind of call by itself. It has the 1,024 partitions of a large fleet, and its wrong tries are on enrolled accounts. These are three rounds, without LTO or jemalloc.

| µs of the vault's thread | |
|---|---|
| a right try | 0.46 to 0.54 |
| a wrong try | 3.7 to 4.2 |
| an enrollment | 3.0 to 3.6 |

An earlier study of 0.3.0 found 3.4 to 3.9 and 3.9 for the last two, on another processor. **So the aim of half is missed.** This leaves out the journal, the merges and the copies that shut lanes, and its tables hold only 200,000 rows.
Copying, and the misses in a partition's table, are the largest parts.

## Timing

`constant_time` ran with 100,000 samples for each test, once with IFMA and once with AVX2, each on a core of its own, on that busy machine. Both noticed only the planted leak of 60 ns. The other tests had |t| ≤ 3.0 and 2.5.
An earlier run with AVX2 had found a difference of 2 ns. The smallest error here was 4 ns, so this neither repeats that nor rules it out.
