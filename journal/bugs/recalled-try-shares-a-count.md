# Two wrong tries could report the same count

**How it showed.** Once, in the older audit's `rough.py` with seed 5104. Four wrong tries raced an erasure across a reopening, and reported 9, 8, 6 and 6 guesses left. No guess was lost or counted twice, but no order of the calls explains that.

**Cause.** By reading, since the record does not show a client's steps. A try whose answer is lost, and which then [meets an erasure](overtaken-by-erase.md), is recalled. A recall hears the present count, which is meant for a repeat.

**Fix.** If the try is still within its first call, both clients then send its last `finish` again, which hears the count that the try left. That answers no new share.

**Cost.** One more round trip and commit in that case. No format changed.

**Test.** `a_wrong_try_that_is_recalled_within_its_call_reports_the_count_that_it_left`, and its twin in TypeScript.

**Review.** An independent review read both clients against boxes that lag, tickets that have ended and accounts that are closed, and found no flaw. It did not run the audit again.
