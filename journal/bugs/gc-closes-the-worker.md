# In Node, a call that had ended closed the worker under another

**How it showed.** An independent tester of the clients found it, on Node 20, with no fault. Two accounts enrolled 300 ms apart, and the second was `refused`, for `no_worker`. It took a garbage collection while the worker loaded.

**Cause.** A call that waits for the worker listens for its own end, to give up the load. That listener was to be removed by the option `signal` of `addEventListener`, which Node may fail to do after a collection. It then ran when the call ended.

**Fix.** `onAbort` removes such a listener itself, in all four places where Node met that option.

**Cost.** None.

**Test.** "a call that ends after the worker has loaded leaves it to the others" in `clients/typescript/test/argon2.test.ts`.
