# One unanswered typo locked the account

**How it showed.** An independent test lost every reply to a `finish`, and typed one typo in 13 runs of the tool. The guesses left were 9 9 9 9 8 7 and so on to 0, and no run showed `wrong`.

**Cause.** A client kept its three newest memos. The fleet counted a retyped try under the oldest one's id, so the memo that was dropped was the only one that was counted. A second tab, a cancelled try, a lost race and a full disk each lacked a memo in another way.

**Fix.** [One anchor](../one-anchor.md) replaces the memos, from format 7 on. Apps of 0.3.0 keep the bug until they are updated.

**Test.** The fleet tests in `typos.rs` and `a_typo_is_charged_again_only_after_the_person_has_seen_a_verdict`, and `anchor.rs` and `anchor.test.ts` in the two clients.
