# Former custodians can still approve a release

**Open.** An independent review found this bug by reading.

**How it shows.** Someone with the seed and a quorum of former custodians' keys sends a box their approval of any release. The box passes it to its TPM, though its own ledger has their successors.

**Cause.** `SignedApprovals::verify` starts from the founding charter, and follows only the changes of custodians that the sender includes. It ignores the ledger, since [the seed can forge one](retired-release-unseals.md).

**What is left.** No fix has been tried. The TPM would have to remember the latest custodians. Until then, destroy former custodians' keys.

**Test.** `custodians_who_have_left_office_approve_no_release`, which is expected to fail.
