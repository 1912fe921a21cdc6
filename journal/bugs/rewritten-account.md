# Calls ended `unknown` on an account that was being rewritten

**How it showed.** With no fault at all, on accounts that were reset every 0.7 s. Resets timed out, and recoveries with the right password used up their four shares.

**Cause.** There were four.

1. Resets ran one at a time, at three or four commits each, so a queue built.
2. A request that waited for a settling woke only on its own commit, and by then found the next change under way.
3. A right try that came before the fence was thrown away, or never placed, once home showed step 1 of a change.
4. The clients took contention for a box that lags, and backed off.

**Fix.**

1. [A reset may join another](../../docs/proofs.md#changes) of the same version, and all take effect at one settling. One password stays, and it must not be that of a reset which was given up before the other was asked for.
   A first sketch ordered tickets by the boxes' clocks, which a host can set. Now only a reset that has waited for that version may join, and it always counts as the earlier.
   A reset that lost a race gets such a ticket in answer to its `finish`. A reset takes no ticket over from a preparation or an earlier call.
2. A waiting read, reset or try goes on as soon as home shows the change settled, whoever proposed that.
3. The old record stays in force for tries until step 3.
4. Both clients back off only while the version stays the same.

A try still answers four shares at most. [Writes that a password earns](writes-that-lose-every-race.md) cannot join, and can still lose every race.
At most eight resets join one. Without that bound, a flood of resets with the right key used up an account's 999 versions in six seconds.

**Cost.** Home looks at its waiting requests after each entry. A reset adds one small fact to the ledger. Not measured. A ticket, a change and an account's past have new fields, within version 2 of the disk and the links.
Versions may now leap, and `exchange` may answer a reset.

**Test.** Those in the kernel's `requests/tests/rewriting.rs`, and in each client `rivals`. Some seeds of the simulator end with twelve resets that race.

**Review.** An independent review read the joins, the waking and the keys that are given between steps 1 and 3, and found no uncounted verdict and no key after a change had settled. It found two flaws in the order of joined resets.
A reset took over the ticket of a preparation or of a typo. If that had waited for its version, the reset could join one that another device had given up *before it began*: it heard `changed`, and the other's password stayed.
Both clients now open anew for every reset, so a prepared one takes one more round trip, beside its stretch. The test in each is "a reset takes no ticket that was asked for before it", and both failed without that. [The other flaw](joined-reset-is-outlasted.md) is open.
