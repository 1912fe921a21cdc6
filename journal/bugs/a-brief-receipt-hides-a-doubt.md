# A brief receipt hid a doubt from release 0.2.0

**How it showed.** An independent review left a change of password in doubt, and repeated it on a full disk. Once the change had arrived, the tool of 0.2.0 judged the old password with no warning. That was the last guess. No release had this bug.

**Cause.** [An earlier fix](a-damaged-receipt-is-ignored.md) keeps a receipt that finds no room in an empty file's name. Such a *brief* receipt also replaced readable ones, and 0.2.0 ignores it.

**Fix.** Neither library makes one while the account has a readable receipt. The older receipt then stays, which only doubts more.

To drop brief receipts altogether would bring their bug back: one empty file from 0.2.0 would have every account refused while the disk is full.

**Cost.** With a readable receipt that could not be replaced, each new process was refused again. [The fix of that](brief-receipts.md) has replaced brief receipts.

**Test.** `a_full_disk_keeps_the_receipt_that_the_last_release_reads`, and its twin in TypeScript's `receipts.test.ts`.
