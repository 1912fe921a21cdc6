# The feed said `wrong` after `deleted`

**How it showed.** An independent review raced a typo against a deletion or an erasure on 120 accounts. On 98, `wrong` or `locked` followed the write. An earlier audit had seen this, and its checker and the manual had been loosened to fit.

**Cause.** A write showed at step 1, and a guess at its tally, which may come until step 3.

**Fix.** From format 6 on [a write shows at step 3](erased-record-is-still-served.md), after every such tally. One that a lockout overtakes is never settled, and never shows. One that a deletion overtakes shows just before that, since its caller may have been answered. The checker and the manual are strict again.

We had argued that this order could not be had, since a host could then hide a write by holding back its settling. A reader's barrier now waits for that.

**Test.** `a_guess_that_raced_a_deletion_shows_before_it_and_a_tenth_in_its_stead`, and the check `sequence` in `verification/faults`.

**A second way.** An independent test raced a reset, a change and a deletion, and the feed had `wrong` before the `changed` that had made it wrong. A change that followed the reset's settling was compared with the new record, though the deletion had overtaken that settling. Home now declines it. Test: `no_guess_is_compared_with_a_record_whose_write_a_deletion_has_overtaken`.

**Cost.** That of [the same fix](erased-record-is-still-served.md).

**Format 5 keeps it,** since [every box must put each event where 0.2.0 does](erased-record-is-still-served.md#why-format-5-keeps-it). A reader could only drop the late guess, which would hide one that was counted. `in_format_5_no_guess_shows_after_a_deletion` is expected to fail.
