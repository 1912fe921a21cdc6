# Stretching while the person types

**The problem.** Our number left out the phone's own stretching, and that had become the largest part of the wait. [A benchmark that types](../bench/tap/README.md)
showed it, on an idle machine with 32 cores of an AMD EPYC, against five boxes 80 ms apart. These are 18 screens for each case at `d1d35c5`, on four cores, in ms.

| before | wait, median | with no stretching | added, median | added, worst | main thread held, worst | CPU for a screen | MiB |
|---|---|---|---|---|---|---|---|
| the library, typed | 251 | 87 | 164 | 418 | 5 | 194 | 68 |
| the library, pasted | 253 | 88 | 165 | 206 | 8 | 183 | 68 |
| the terminal, typed | 250 | 92 | 158 | 302 | | 171 | 72 |
| the terminal, pasted | 245 | 93 | 152 | 185 | | 166 | 71 |
| Chromium, typed | 480 | 143 | 337 | 406 | 57 | 600 | 212 |
| Chromium, pasted | 493 | 133 | 360 | 582 | 64 | 560 | 212 |

Typing made no difference, since nothing used it, and one core was as quick as four. Chromium's wait is 50 ms longer than the library's even with no stretching.
On one core its main thread was held for up to 119 ms.

## Typing stays outside the state machine

The state machine never hears of a key. After the tap it asks for a stretch, as it always did, and the driver may find that stretch done or running. So no packet can depend on
the text, and a result cannot serve for another text, pepper or cost, since it is looked up by all three. Keys as events of the machine would have needed a proof for each of its paths.
In virtual time, the times and sizes of all packets before the tap are the same whether nobody types, or four different people do. That does not cover a real core that is busy. There the
stretching threads yield after every 512 blocks until the tap, and the app's thread was at most 9 ms late.

Every key from the fourth on starts a stretch. Waiting for a pause in the typing would save CPU, but any pause that we chose would be tuned to the benchmark's 150 ms.

## A stretch must be able to stop

No Argon2 crate that we read can stop midway, so a stretch of older text holds up the latest. That cannot show at the benchmark's pace, since a server's core is done before the next key.
A phone's is not. So the benchmark also has a *hurried* person, who types five times as fast, and stands in for a phone that is five times as slow.

We built both. The `argon2` crate with its `parallel` feature is `9ecb106`, and it lost. Ours is about 300 lines with no `unsafe`, and the tests compare the two at 200 random costs.
We timed `9ecb106` and `72662ec` alternately on an idle machine, three times each, with `bench/tap/run --clients library --entries typed hurried pasted --screens 10 --phones 7`.
This is what stretching added, in ms: the median of 30 screens, and then the worst of each run.

| | the crate | ours | CPU for a screen, the crate and ours |
|---|---|---|---|
| four cores, typed | 3 (4, 5, 3) | 0 (−5, 7, 0) | 1,250 and 1,040 |
| four cores, hurried | 20 (29, 36, 30) | −1 (−2, 1, −5) | 890 and 730 |
| four cores, pasted | 73 (73, 75, 78) | 57 (56, 70, 51) | 250 and 160 |
| one core, typed | 3 (38, 6, −2) | −1 (0, 2, −5) | 1,090 and 860 |
| one core, hurried | 154 (286, 266, 284) | 59 (71, 92, 88) | 480 and 330 |
| one core, pasted | 146 (175, 183, 175) | 119 (150, 158, 143) | 240 and 150 |

**We keep ours.** For typing at the benchmark's pace on a server's cores the crate would do. But it misses the 15 ms for the hurried person, and the 68 for a pasted password, in every run.
On one core the hurried person waits 200 ms longer with it, and longer than if he had pasted, since older text must finish first.
The comparison favours ours in one way: the crate's memory was in small pages. That may explain much of the pasted rows, but not a wait of nearly two stretches.
`argon2-rust` was 1.8 times as quick as either on one core of a busy machine, with AVX-512, which no phone has. It cannot stop either, and has 26,000 lines and much `unsafe`.

## A pasted password

It has no lead, so only a quicker stretch helps. The target is a third of the old figure: 68 ms in the library and 66 in the terminal.
This is what stretching added on four cores, in ms: the median and the p99 of 102 screens, and then the worst of each run's 34. The last two rows were timed alternately.

| | the library | the terminal | CPU for a screen |
|---|---|---|---|
| `86e987b`: small pages, and new threads for each of the twelve slices | 68, 85 (76, 85, 76) | p99 78 (85, 75, 73) | 240 |
| `72662ec`: huge pages, no copied blocks, lasting threads | 60, 75 (72, 75, 60) | 59, 87 (64, 85, 65) | 170 |
| `2c654fc`: the same stretching, on a quieter host | 54, 61 (64, 60, 63) | 55, 70 (69, 74, 64) | 160 |
| **`b74f7e2`: threads stay awake between slices** | 40, 49 (56, 48, 46) | 48, 62 (59, 56, 64) | 190 |

In the second run of `72662ec` the host kept our cores waiting for 29 s in all, against less than one in the others. The last row has not met such a host, and would probably miss there.

Four cores were only twice as quick as one, for nearly the same CPU time, so threads were idle. We noted each segment's core, on a machine that had other work too.
In most slices two of the four segments ran on one core. The threads had slept at the end of the slice before, and Linux had woken two of them in the same place.
Now a thread that has finished yields in a loop until the others have. That costs 30 ms of CPU, so it is done only after the tap.
The terminal gains less, and we have not found out why. It reports a pasted text key by key, which may start a stretch that must be stopped and wiped.
Android and iOS have no huge pages and other schedulers, and no phone was timed.

## Mistakes

- We expected lasting threads to bring a pasted password to 37 ms, an earlier measurement with such a pool. Lasting threads still sleep, and it took until we looked at their cores to see that.
- **A phone with no memory to spare hung.** An independent review against RFC 9106 found no wrong tag, and no cost that a box can name and that makes it panic. But in an app a failed allocation
  ended only the worker's thread, and the call waited for it with no deadline. Now the app gets an exception, and the next call gets a new worker.
- The benchmark took a probe for the call, and so booked a pasted password's stretching to the fleet. That began when probes came twice a second, and no published figure has it.
- **Wiping the memory and the stack was not enough.** A test that searches the whole process for traces of older text found one word of a first block, after a change that had nothing
  to do with wiping. It lay in a thread's stack, outside the part that was wiped. Those 64 bits test a guess with two hashes. Now the first blocks are made in a frame of their own, which is
  wiped before any other thread is given work. The test fails without either wipe. Registers, and the app's own strings, stay out of reach.
- We expected plain 64-bit code to be as quick as the `argon2` crate, and it took 1.4 times as long. Compiled for AVX2 too, it is level. Two layouts meant to help the compiler vectorise were slower with AVX2.
