# A call in a browser waited for ever for its worker

**How it showed.** With the request for `browser-worker.js` stalled, a recovery with a deadline of 10 s had not ended after 60 s, and the app was told nothing.
An independent review found this bug.

**Cause.** Stretching is outside the deadline, and the wait for the worker's script counted as stretching. The worker that seals had no bound either, so even `status` could send nothing.

**Fix.** A new worker answers a ping. Until it has, the call waits *inside* its deadline, and tells the app `no_worker`. A call that gives up ends that worker, so the next fetches the script anew.
The page seals for itself if its worker has not done so in a second. In Node, a worker that exits without an error now fails its stretches too.

**Cost.** A link that cannot bring the script within the typing and one deadline gets `no_worker`, where it used to wait. Chromium's cache can hold the new request for 20 s behind the stalled one.

**Test.** "a call ends by its deadline if the worker's script stalls" in `clients/typescript/test/workers.ts`, in Chromium.

**Review.** An independent review found that a call still waited for ever if the worker, or one of its helpers, died in mid-stretch with no error. The page now pings a worker that it waits for
once a second, and a worker with a stretch to do answers only by getting on with it. After ten unanswered pings the worker is ended, unwiped, and the call is `refused` as `no_worker`. Pings are counted, and not time, so a frozen page does not trip it.
A device that needs over ten seconds for one segment, of which the standard cost has 48, can no longer stretch. The test is "a stretch fails if its worker or a helper dies in silence" in `argon2.test.ts`, with workers that are played in one thread.
