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
