# A cancelled `resume` of a damaged receipt put the call before in doubt

**How it showed.** An independent review suspected it, by reading, and a test confirmed it. If a cancel lost the `Invalid` for a damaged receipt, the call before was in doubt again, and its receipt came back. Only Kotlin, Swift and a Rust app with a `watch` could see it.

**Cause.** Such a request ended before it had dropped what was kept to undo the one before.

**Fix.** It drops that first. There is no cost.

**Test.** `a_cancel_that_loses_the_verdict_on_a_damaged_receipt_leaves_the_call_before_settled` in `crates/client/tests/virtual_time/repeats.rs`.
