# A repeat in TypeScript took an old answer for a new one

**How it showed.** An independent tester of the clients found it, with a real gateway. An enrollment ended as `unknown`, another device deleted the account, and the repeat heard `enrolled`, with ten guesses.
A repeated recovery likewise missed a wrong guess that had been acknowledged.

**Cause.** A repeat began by sending the very same sealed `finish`, so an answer from before the repeat still opened. An honest gateway keeps one for 2 s, and another as long as it likes.

**Fix.** A repeat seals a new `finish`, with the same `x` or id, as Rust does.

**Cost.** A repeat that has no ticket left opens first, which is one more round trip.

**Test.** "a repeat takes no answer that was made for the call before it" in `clients/typescript/test/repeats.test.ts`.
