# A TPM that was off across an upgrade could never return

**How it showed.** An independent review kept one box off from before the new release was approved until after the switch to format 6. The new release got no secrets there, and the old one got no link. So the old release was never retired either.

**Cause.** A TPM hears of an approval only from a peer, and on a release that it already approves.

**Fix.** On TPMs, a box takes no switch until every other seat's last hello has shown it a release that knows the format. A box of 0.2.0 takes none to format 6 at all.
The check was first in `order submit`, where the tool of 0.2.0 went past it. To link with the old release just for the approval was dropped: a box would have to lie to it about the format.

**Cost.** A TPM that is gone for good must be replaced or removed before the switch.

**Test.** `no_format_is_switched_on_while_a_tpm_may_have_missed_the_upgrade`, which was a test of the tool's check and now runs on processes.
