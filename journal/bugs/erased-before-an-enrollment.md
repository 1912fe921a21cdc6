# A repeat said `erased` while the phone's own enrollment was on its way

**How it showed.** An independent review left an erasure in doubt, and then an enrollment. The erasure's repeat said `erased`. Then the enrollment arrived, and the password gave a key.

**Cause.** A repeat looked for later writes only in the bookmark, which has no enrollments. It has no deletions either, and a later write's success made Rust forget one that was in doubt, so that its repeat could be `refused`.

**Fix.** The repeat is `unknown` while an enrollment in doubt names the present version. A deletion stays in doubt until one hears `locked`.

**Test.** The cases `a_repeat_does_not_say_erased_while_an_enrollment_is_in_doubt` and `a_deletion_stays_in_doubt_after_a_later_write`.
