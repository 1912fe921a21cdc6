# Calls ended `unknown` on an account that was being rewritten

**How it showed.** With no fault at all, on accounts that were reset every 0.7 s. Resets timed out, and recoveries with the right password used up their four shares.
An independent review found this bug.

**Cause.** There were four.

1. Resets ran one at a time, at three or four commits each, so a queue built.
2. A request that waited for a settling woke only on its own commit, and by then found the next change under way.
3. A right try that came before the fence was thrown away, or never placed, once home showed step 1 of a change.
4. The clients took contention for a box that lags, and backed off.

**Fix.**

1. [Resets that wait may count as just before another](../../docs/proofs.md#changes), and need no commits of their own. At first they joined its settling, which [broke the order of writes](joined-reset-is-outlasted.md).
2. A waiting read, reset or try goes on as soon as home shows the change settled, whoever proposed that.
3. The old record stays in force for tries until step 3.
4. Both clients back off only while the version stays the same.

A try still answers four shares at most. Other writes [wait in line](writes-that-lose-every-race.md).

**Cost.** Home looks at its waiting requests after each entry. Not measured. `exchange` may answer a reset.

**Test.** Those in the kernel's `requests/tests/rewriting.rs` and `turns.rs`, and in each client `rivals`. Some seeds of the simulator end with twelve resets that race.

**Review.** An independent review read the joins, the waking and the keys that are given between steps 1 and 3, and found no uncounted verdict and no key after a change had settled. It found two flaws in the order of joined resets, and the joins are gone.
