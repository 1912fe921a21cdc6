# After a cancel in mid-call, a repeat claimed a record that was gone

**How it showed.** An independent tester of the clients found it, in Kotlin, with one lost reply. A write took effect, the app cancelled the call, and another device replaced the record. The repeat heard `Changed` or `Enrolled`, though the guide says that after a cancel it succeeds only while its record is in force. Swift shares the code.

**Cause.** [The earlier fix](cancel-revives-a-receipt.md) marked the attempts in doubt, and that of a dropped call joins them only when the next call begins.

**Fix.** It joins them first.

**Cost.** Such a repeat waits for one more commit, which was not measured.

**Test.** `nor_does_one_that_was_cancelled_in_mid_call` in `crates/client/tests/virtual_time/driver.rs`.
