# A retyped typo showed an old count

**How it showed.** A typo ended as `unknown`, eight more were counted, and the first was typed again. The app heard that nine guesses were left, and one was.
An independent review found this bug.

**Cause.** A box answers a `finish` with the count that its try left, however late it is sent again.

**Fix.** A repeat first recalls its try, and a recall hears the present count. The lowest count that the phone has heard would not have done, since it misses other devices' guesses.

**Cost.** One more round trip for a repeat. Not measured.

**Test.** `a_typo_that_is_typed_again_hears_the_present_count` in `repeats.rs`, and the kernel's test of a recall.

**Review.** An independent review read it, and found nothing. The simulator bounds a recalled count from both sides.
