# A repeated write claimed a record that the phone had seen go

**How it showed.** An independent tester of the clients found it, in every client. An enrollment ended as `unknown`, and had taken effect. Another device erased the record, and `status` said so.
The app offered to enroll, and heard `enrolled`, though nothing was written and the key was nowhere. A new key and a reset heard `changed` in the same way. The check of the promises found the same for a change of password.

**Cause.** The same request takes up the old attempt, and the fleet gives that its first answer for ever. Only a write of the phone's own made the client doubt that answer.

**Fix.** If the app has made any other call since, the client asks for the present version once it hears that the write is done. If a later write may have replaced it, the call ends as `unknown`, as it does after a write of the phone's own.
Resets that race make one version, so a reset also counts as replaced once its password has heard `wrong`.

**Cost.** Such a repeat waits for one more commit, which was not measured. It also ends as `unknown` if the later write kept the key, or if the first was sent against several versions.
A change of password or an erasure then ends so for as long as that `Account` lives, since to make it anew could cost a guess.
A repeat with no call in between still gives the first one's result.

**Test.** `a_write_that_is_made_again_after_another_call_does_not_claim_a_record_that_is_gone` and the next two in `crates/client/tests/virtual_time/repeats.rs`, their twins in TypeScript, and a case that all clients run.

**Review.** A second independent tester made 7,114 calls in 281 histories against the repeats and receipts, with no violation. In Kotlin, [a cancel could still bring a settled write back](cancel-revives-a-receipt.md).
