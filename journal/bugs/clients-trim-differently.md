# The clients judged a new password differently if it began or ended with U+FEFF or U+0085

**How it showed.** An independent review suspected it, by reading, and a test confirmed it. TypeScript refused a new password that Rust took, or the reverse. Both stretched the same bytes, so no guess was at stake.

**Cause.** JavaScript's `trim` drops U+FEFF and keeps U+0085. Rust's goes by Unicode's white space, which is the other way round.

**Fix.** TypeScript goes by Unicode's too. There is no cost. Both now judge [the folded text](../password-spelling.md), which has neither at its ends.

**Test.** The two cases with those characters in `crates/client/tests/passwords.txt`, which both clients run.
