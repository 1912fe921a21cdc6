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

We built both. The `argon2` crate with its `parallel` feature is `9ecb106`, and `86e987b` replaced it with about 300 lines of our own, with no `unsafe`. The tests compare the two at 200 random costs.
`argon2-rust` was 1.8 times as quick as either on one core of a busy machine, with AVX-512, which no phone has. It cannot stop either, and has 26,000 lines and much `unsafe`.
**The hurried case has not been timed for either of ours,** so the choice rests on the design's rule and not on a figure.

## Mistakes

- **The first version missed the target for a pasted password.** At `86e987b`, 102 screens had 85 ms added at p99 and 68 in the median. Four cores were only twice as quick as one.
  It started threads anew for each of the twelve slices, and its memory was in small pages. `7869fcb` asks for huge pages and copies no block, which on one core of a busy machine took the best of nine from
  151 ms to 103. Android and iOS get only the smaller, second gain. `9182177` keeps the threads, on the strength of an earlier measurement of 37 ms with such a pool.
  **Neither has been timed on an idle machine yet,** so the miss stands. `bench/tap/run --clients library terminal --cores 4 --screens 100 --phones 7` would settle it.
- **Wiping the memory and the stack was not enough.** A test that searches the whole process for traces of older text found one word of a first block, after a change that had nothing
  to do with wiping. It lay in a thread's stack, outside the part that was wiped. Those 64 bits test a guess with two hashes. Now the first blocks are made in a frame of their own, which is
  wiped before any other thread is given work. The test fails without either wipe. Registers, and the app's own strings, stay out of reach.
- We expected plain 64-bit code to be as quick as the `argon2` crate, and it took 1.4 times as long. Compiled for AVX2 too, it is level. Two layouts meant to help the compiler vectorise were slower with AVX2.
