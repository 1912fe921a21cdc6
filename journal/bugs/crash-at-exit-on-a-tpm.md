# A box on a TPM could crash as it stopped

**How it showed.** Three of four boxes that stopped for a retired release ended with a segmentation fault. Nothing was lost, since the keeper writes after any ending.
[A walk through the procedures](../procedures-walked.md) found this bug.

**Cause.** The TSS uses OpenSSL, which frees its state as the process exits. Another thread was still talking to the TPM.

**Fix.** A box that ends takes the TPM's connection for good before it exits. It waits half a second for work that is under way, so a TPM that hangs does not hold it up.
An answer that comes later, and within the exit itself, could still crash it.

**Cost.** The last write can come up to half a second later, if the TPM was busy.

**Test.** `a_box_that_stops_while_its_tpm_is_at_work_does_not_crash` stops a box twenty times while its TPM advances without pause.

**Review.** An independent review read the fix. The keeper has its own connection, so it never waits for the one that is taken.
