# A retirement halfway through an upgrade closed the vault

**How it showed.** We upgraded one box of five, and submitted the order that retires the old release. The other four stopped at once. Booting them into the new release and reopening lost nothing.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** Each box refuses an order that retires its own release, but one box that takes it is enough.

**Fix.** A report names the release that its TPM measured. `order submit` refuses, and names the seats, unless a majority is seated on the releases that stay. The same signed order works later.
The check is the tool's, since it guards against a slip. Whoever goes round it needs the signed order, and could as well switch the boxes off.

**Cost.** Reports have one more field.

**Test.** `a_retirement_halfway_through_an_upgrade_does_not_close_the_vault`.

**Review.** An independent review read the fix, and found no fault. While no majority is seated, as just after another amendment, it may refuse an order that would be safe. That order can be submitted again.
