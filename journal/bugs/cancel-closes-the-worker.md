# One account's cancel had the others' calls refused

**How it showed.** An independent tester of the clients' fixes found it, in TypeScript, with no fault. Two accounts called at once, and one cancelled while the worker was loading. The other was `refused`, for `no_worker`.

**Cause.** A call that stopped waiting closed the worker, so that the next would not wait for a script that had stalled. It did so whoever else was waiting.

**Fix.** Only the last call that waits closes it, and a call that comes to wait after that loads another.

**Cost.** A script that has stalled is fetched anew only once no call is waiting for it.

**Test.** "a worker that is loading is given up only by the last call that waits for it" and the next in `clients/typescript/test/argon2.test.ts`.

**Review.** The first fix counted only the calls that were already waiting. Another independent tester had one refused that was still storing its receipt when the other cancelled.
