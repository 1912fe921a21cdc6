# Stretching while the person types, in a browser

**The problem.** In Chromium, stretching added 337 to 360 ms to the wait from the tap, and sealing and curve work held the page's main thread
for up to 119 ms ([the figures](typing.md)). The client ran `hash-wasm` in a new worker for each password, and ended the worker to be rid of its memory.

## No package would do

A key comes every 150 ms, and each one must stop the stretch of older text. WebAssembly that never returns can be stopped only by ending its worker.
That leaves its memory unwiped, and the next worker's script is fetched at a key, which the network sees.
These are nine runs of each at the standard cost, in turn, in Node 20 on a busy machine. All gave the same tag.

| ms | best | median | worst | can be stopped |
|---|---|---|---|---|
| `hash-wasm` 4.13 | 356 | 425 | 564 | no |
| `argon2id` 1.0.1, with SIMD | 285 | 405 | 584 | no |
| `@phi-ag/argon2` 0.5.28, the reference C with SIMD | 232 | 311 | 364 | no |
| `@node-rs/argon2-wasm32-wasi` 2.2.1, by its blocking call | 236 | 315 | 386 | no |
| **ours, one thread** | 195 | 206 | 310 | after any segment |
| **ours, four threads** | 78 | 114 | 129 | after any segment |

With the best package, the last key may wait 232 ms for older text and 232 for its own, so a tap 300 ms later would wait 160. Pasted, it takes 65 to 73% of
`hash-wasm`'s time, and the target was 60%. So we wrote the inner loop, in AssemblyScript, whose compiler comes from npm. BLAKE2b stays `@noble/hashes`.
The tests compare it with RFC 9106, `docs/vectors.json`, and `hash-wasm` at random costs.

We expected the choice of instructions to matter, and it did not. Seven ways to write the permutation with SIMD and one without all took 178 to 194 ms at best in Chromium,
which is within that machine's noise. We kept the shortest one with SIMD. None was timed on ARM.

## How it works

- One worker runs the stretch, and listens for messages after each segment, a 48th of the work. Where the page may share memory it starts three helpers, and they meet
  by messages at each of the twelve slices. There are no atomics, and no second way to cancel. A helper that has not loaded is not waited for.
- `stretch` cannot load a worker. Only `prepare` and the tap can, so no fetch can follow a key, even after a load has failed.
- The whole memory is wiped once every thread has stopped, and after the result has been handed over.
- `prepare` makes one pass over an empty password, so that the memory is mapped and the code is optimised. Any real stretch stops it.

## The main thread

Timed one by one in a fresh page, on the busy machine:

| ms | the first time | later | what we did |
|---|---|---|---|
| sealing `open` with X-Wing | 38 to 52 | 8 to 15 | moved it to a worker of its own; behind a stretch, its packet would follow the keys |
| the phone's share | 29 to 44 | 1 to 4 | the library was building a table for the base point, to use it once; a copy of the point has none |
| the proof | 6 to 8 | 3 to 12 | nothing |

The page still seals for itself if that worker does not load, so `status` and `delete` need none. That keeps X-Wing in both scripts.
The library blinds the scalar only for its own base point, so the copy loses that. Both scalars were already used unblinded on the box's share.
Rehearsing an exchange in `prepare` was tried and left out: it saved about 10 ms at the tap, and held the thread for 30 or more while the person typed.

## What it measured

`bench/tap/run` on an idle machine with 32 cores, seven phones at once, `070c646` and `ca24adb` alternately, three times each. The old client ignored shared memory.
Each run had 14 screens for each case on four cores and 5 on one, so a p99 is the worst screen. Figures are in ms.

| | added, median | added, p99 of each run | with no stretching, median | main thread held, worst | CPU for a screen | MiB |
|---|---|---|---|---|---|---|
| before, typed | 400 | 573, 472, 494 | 146 | 72 | 670 | 212 |
| typed | 1 | 3, −7, 7 | 112 | 26 | 1,470 | 222 |
| typed, shared memory | 1 | 3, −1, 2 | 110 | 30 | 1,970 | 233 |
| before, pasted | 431 | 482, 464, 487 | 147 | 62 | 660 | 212 |
| pasted | 180 | 190, 176, 183 | 116 | 30 | 550 | 222 |
| pasted, shared memory | 85 | 97, 97, 84 | 116 | 44 | 710 | 232 |
| one core: before, typed | 343 | 476, 341, 461 | 175 | 122 | 550 | 213 |
| one core: typed | −1 | −11, 1, −3 | 119 | 34 | 1,370 | 224 |
| one core: before, pasted | 424 | 611, 500, 463 | 172 | 110 | 580 | 214 |
| one core: pasted | 164 | 205, 175, 157 | 130 | 38 | 480 | 222 |

The old client was slower here than in the first measurement, where it added 337 to 360 at the median. The targets hold against either.
Typing costs two to three times the CPU, since every key from the fourth starts a stretch. The example page's scripts grew from 270 to 383 kB, or 108 to 144 compressed.
Nearly all of that is X-Wing in the worker; the two builds of the WebAssembly are 5 kB together.

Three more runs of six screens were on a machine with 30 to 65 runnable threads for its 32 cores. Typed added up to 40 (before, 480 to 650). Pasted added 338 to 396,
or 217 to 345 with shared memory (before, 533 to 667), which in the worst run is 65% of the old figure. The main thread was held for up to 66 ms (before, 170).

## What is left

- The tap's curve work is still on the main thread, about 20 ms in one piece. A phone three times as slow would pass 50 ms. Moving it would make every attempt asynchronous.
- A page cannot lower a worker's priority. No code lets a packet follow a key, but on full cores the system may send a probe a few ms late, or make it look slower.
- A key waits for one segment of older text and for the wipe, which is a few ms at the standard cost.
- JavaScript cannot wipe strings, so each text that the field has held stays on the page's heap until that memory is reused.
