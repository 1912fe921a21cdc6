# A cancelled `resume` had the app delete its receipt

**How it showed.** An independent tester of the clients' fixes found it, in Kotlin. After a restart, `resume` was cancelled before it began. It counted as `Refused`, and `receipt` was null, so the app deleted its own. The change had taken effect, and to repeat it cost a guess.

**Cause.** An `Account` learned of the receipt only from that call, which never reached it.

**Fix.** The `Account` takes the stored receipt when it is made. Such a `resume` then counts as `Unknown`, and `receipt` still has its writes.
TypeScript's `resume` takes the receipt up before it looks at its signal, and needed no change.

**Cost.** Apps must pass one more argument, and one that does not is no better off. As after any cancel, a later `resume` reports a write that took effect as `EarlierChange`.

**Test.** `a_resume_that_is_dropped_before_it_begins_keeps_the_stored_receipt` in `crates/client/tests/virtual_time/driver.rs`. "a resume whose signal is already aborted keeps the receipt" in `clients/typescript/test/repeats.test.ts`.
