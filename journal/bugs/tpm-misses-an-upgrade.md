# A TPM that was off across an upgrade could never return

**How it showed.** An independent review kept one box off from before the new release was approved until after the switch to format 6. The new release got no secrets there, and the old one got no link. So the old release was never retired either.

**Cause.** A TPM hears of an approval only from a peer, and on a release that it already approves.

**Fix.** On TPMs, `order submit` switches no format until every chip has signed that it runs a release which knows it, at the proposal or at the submission. To link with the old release just for the approval was dropped: a box would have to lie to it about the format.

**Cost.** A TPM that is gone for good must be replaced or removed before the switch. The tool of 0.2.0 lacks this check, so submit the switch with the new one.

**Test.** `no_format_is_switched_on_while_a_tpm_may_have_missed_the_upgrade`.
