# A reset that lost to a repair stayed `unknown`

**How it showed.** An independent tester found it, in both clients. A phone with a wrong pepper reset while another repaired, and lost. It ended `unknown` long before its deadline, and so did every repeat, where `denied` was due.

**Cause.** A ticket with another pepper ended the call at once, and nothing settled the `finish` that had left. A try ended so too, though its repeat was settled.

**Fix.** If that `finish` named an earlier version, the client recalls it. It then reports its result, or `denied` if it is dead.

**Cost.** Such a call waits for up to two more commits.

**Test.** `a_retry_sends_no_finish_once_the_record_has_another_pepper` in `crates/client/tests/virtual_time/pepper.rs`, which used to allow `unknown`, and "a call that loses to a repair is denied" in TypeScript's `pepper.test.ts`.

**Review.** A second independent tester ran 96 stories of a call that loses to a repair, and all ended rightly.
