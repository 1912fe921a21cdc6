# A flood with a fresh token for every call (open)

**How it shows.** If such calls alone are more than the boxes' CPU can serve, honest people are refused in the same proportion as the flood.

**Why it cannot be mended.** Each call has a valid token that has never been used, and so has the first call of a person on a new phone. Nothing that a box or a gateway sees tells them apart,
so any order of service gives both the same chance. Only the account service, which issues the tokens, knows more.

**What helps.** More boxes, or fewer tokens: see [the runbook](../../docs/runbook.md#a-flood). A refusal costs no guess, and what has been opened is finished first.

**Test.** `people_are_served_in_a_flood_that_has_a_fresh_token_for_every_call` in `crates/host/src/policy/admission/queue.rs`, expected to fail.
