# A reset in doubt can outlast one that was under way beside it

**This is open.** It came with [the joining of resets](rewritten-account.md).

**How it shows.** By reading, and in a kernel test. Two devices reset one account at once, just after a third write. The first one's `finish` is held up, and its call ends `unknown`. The old password is then seen to work.
Then both `finish` calls arrive, and the second joins the first. The second hears `changed`, and the first's password stays. The key and the count are safe, and either device can reset again.

The calls overlap, so this is linearizable. But [the rule for histories](../../docs/history.md) is stricter: a call in doubt takes effect before the record's next version, or never. Here it took effect just after it.

**Cause.** A reset that joins counts as the earlier of the two. Its ticket shows that it began before the other's phone left. Nothing shows that the old record was gone by then.

**What was tried.** Nothing was built. If the one that joins counted as the later, a reset that was given up could outlast any other. No box knows whether a phone still waits, and hosts set the clocks.
Without joins the rule holds, but resets on an account that is being rewritten end `unknown` with no fault at all. We kept the joins, since that was the worse bug: this one takes two calls that a gateway holds back, and leaves a history that is linearizable.

**Test.** `a_reset_in_doubt_does_not_outlast_one_that_took_effect_after_its_phone_had_left` in the kernel's `requests/tests/rewriting.rs`, which is expected to fail.
