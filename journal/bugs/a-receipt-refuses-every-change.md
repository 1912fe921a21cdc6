# A receipt had every change refused, for good

**How it showed.** An independent review left two resets in doubt, and repeated the second. Its first copy arrived between the repeat's recall and its `open`. From then on every change and erasure was `refused`, in every process.

**Cause.** The reset was done, and had been sent again under the version that it made. So the bookmark outlived the telling. A write recalls whatever the `floor`, and the verdict for a write that is done ignored the `floor`.

**Fix.** A try goes on if the version is not above the `floor`, whatever the verdict: the app has been told of that version.

**Test.** `a_reset_that_was_sent_again_under_its_own_version_refuses_one_change_and_not_all`, and its twin in TypeScript.
