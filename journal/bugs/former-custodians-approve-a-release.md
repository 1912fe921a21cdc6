# Former custodians could still approve a release

**Open in part.** An independent review found this bug by reading.

**How it shows.** Someone with the seed and a quorum of former custodians' keys sends a box their approval of any release. The box passes it to its TPM, though its own ledger has their successors.

**Cause.** `SignedApprovals::verify` starts from the founding charter, and follows only the changes of custodians that the sender includes. It ignores the ledger, since [the seed can forge one](retired-release-unseals.md).

**Fix.** A box refuses approvals that its own ledger contradicts. Against an old, empty or forged disk, the TPM now keeps a digest of the last change of custodians, in 17 bytes that earlier releases left as zeros. It takes approvals only from a chain of changes that has that one, and in which none is passed over.

**What is left.** A TPM that has been kept off or cut off since before the change knows no better, as with [a retired release](retired-release-unseals.md). Nor does one that runs 0.2.0. So still destroy former custodians' keys.

**Built, and reverted:** `55d03ed3`, "Try taking a peer's approvals only while the box serves". It stranded an honest box that had been off during both orders of an upgrade. That box gets the new epoch's key only once it has taken the approvals, and serves only with the key. `a_box_that_was_off_during_both_orders_of_an_upgrade_learns_of_them_and_returns` failed with it.
By reading it would not have held either: with the seed and those custodians, he can forge a ledger that seats his own keys, and be its majority.

**Cost.** Two writes to each TPM for a change of custodians.

**Test.** `custodians_who_have_left_office_approve_no_release` and `former_custodians_approve_nothing_at_a_tpm_that_has_seen_them_go_though_its_disk_is_empty`. `former_custodians_approve_nothing_at_a_tpm_that_was_off_as_they_went` is expected to fail.
