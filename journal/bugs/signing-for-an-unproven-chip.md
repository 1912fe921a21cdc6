# A custodian signed for a chip that had proved nothing

**How it showed.** In an independent review, the runbook's own command for signing had no `--admins`, so it printed a warning and signed. No secret leaks, since members attest a chip again. But `new-chip` retires a working chip for good, in favour of one that they will refuse.

**Fix.** `order sign` refuses an order or a charter with new TPM chips unless they attest at `--admins`. A custodian whose machine has no network compares them with `tpm attest` on another, and gives `--attested`.

**Test.** `a_custodian_signs_only_for_chips_that_prove_themselves`.
