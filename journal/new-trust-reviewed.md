# The store, seats, reopening and epochs, read for new trust

An independent review read their final form at `d4ee4d52`, for an attacker who has every host, disk, gateway and admin port, and the account service.

**Read:** the source of `chip` and `platform`. In the kernel: `vault`, `charter`, `replica`, `store`, `storage`, `segments`, `disk`, the keys and the conversion, and the parts of `ledger`, `consensus`, `frames`, `calls` and `requests` that they meet.
**Not read:** the lanes' rule itself, budgets, lines, moves, events, Raft's pacing and handover, and the host's repair. No fleet or simulator was run.

It found no eleventh guess, lost key or revived record, and no read before the commit that depends on the password.

## Found

1. **[A takeover could be too large to commit](bugs/takeover-too-large.md),** and its log then voided every try and write. That is mended.
2. **The seed and one box's disk give later epochs' keys.** The threat model had named only the peer ports and gateways. This was by reading alone. [Approvals now need signatures,](bugs/retired-release-unseals.md) but other ways remain.
   - Files of epoch 0 always open, and a block's amendments are believed without their signatures. So a holder of the seed can write a ledger that approves his own release.
   - `Vault::approvals` passes that to the TPM before the log has confirmed the ledger. The TPM seals its root to his release, which reads the chip's keys.
   - Over a link, one `KeyFrame::Approvals` does the same, since no custodian signs it. With an empty list it erases the root for good.
   - A chip also takes an epoch's key without checking its fingerprint, which has only 32 bits.
3. **`Member::admit` compares amendments' serials,** but a seat is now handed over or removed under an unchanged serial. So a host can have a blank chip admitted after it has lost its seat. That chip could have had the seed earlier, and gets no epoch's key, so we saw no gain.

## Unused code, and switches

A search for public names that only tests use found one outside `cfg(test)`: `Epochs::is_swept`. `Keys::with_keyring` serves only the simulator, and `Member::advance_tpm` only the lab.

Nothing seemed to be kept only for old programs. The defaults in reports are for the order files of release 0.1.0. The standing permit, `test_fleet`, `tpm`, `lab` and the TPM's three switches each have their comment and their journal entry.
