# A firmware's drivers are not in PCR 4

**It is open only for chips that joined under release 0.3.0 or earlier,** until they are replaced.

**How it showed.** With Secure Boot off, an operator put a UEFI driver on the boot partition, and named it in the variable `Driver0100`. OVMF ran it, then booted the image, and `tpm attest` accepted the chip. Such a driver could stay in memory and read the secrets. It could also extend PCR 4 itself, and unseal without booting the image. A card's option ROM can do the same.

**Cause.** Firmware records drivers in PCR 2, and a chip's policy and quote named only PCR 4. The image cannot mend that, since the driver need not start it.

**Fix.** A measurement is now the digest of both registers, with its bits inverted, and the policy and the quote name both. The build predicts it for a PCR 2 that holds only the separator. The charter, the links and the chip's files are as they were.

| option | verdict |
|---|---|
| PCR 0, 2 and 4 | Every firmware update would lock every chip. |
| Each chip binds the PCR 2 that it first sees | Nobody checks that first value, and a card's new ROM costs the chip. |
| A fixed PCR 2, with PCR 4 as the measurement | Release 0.3.0 seals for its successor, and knows only the old policy. So the chip would need a rule for when to tighten, and a host that must load a ROM would have no way through. |
| Two slots for each release | It doubles the writes, and 0.3.0 would not erase the second kind. |
| The plain digest of both | We nearly built it. It is also what PCR 4 alone holds after the separator and one chosen extension. A verifier that still takes old quotes would pass that, so a driver could forge any chip. |
| **The inverted digest** | Chosen. Neither kind can pass for the other without a preimage of SHA-256, so approvals need no tag. Custodians can approve another PCR 2 like any release. |

A chip seals for other releases in the kind by which it was unsealed. A blank one takes both registers unless PCR 2 is all zeros, as under the lab's stand-in for measured boot.

**What is left.** An old chip never changes its kind, and one such chip is enough. Firmware that runs code without recording it, or can be replaced, defeats any register. So does a flaw in the firmware's own parsers. No real firmware has run this, and some may record their own parts in PCR 2.

**Tests.** `crates/cli/tests/fleet/hostile/tpm/chip/drivers.rs`, on `swtpm`. In the emulator, a blank chip is refused after a driver and after an option ROM, a member unseals nothing after a driver, and it returns under another build of the firmware.
