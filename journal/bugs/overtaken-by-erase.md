# A call that raced an erasure ended `unknown`

**How it showed.** Two devices replaced a key while a third erased it. Some calls ended `unknown` in under 2 s, though the account was plainly empty.
An independent review found this bug.

**Cause.** `no_account` says nothing of a `finish` that left under an earlier ticket, so the clients gave up.

**Fix.** They now recall the try, and report what became of it, or `no_account` if it is dead. A reset cannot be recalled, so it sends its last `finish` again.
A box answers that with `no_account` only if the reset is not done, and every version that it named is gone.

**Cost.** Up to two more commits in such a race. No format changed.

**Test.** `a_request_that_a_write_and_then_an_erasure_overtake_hears_that_there_is_no_account`, and its twin in TypeScript.

**Review.** An independent review read when a box says `no_account` to a `finish`, and what both clients make of it. It found no flaw.
