# A firmware's drivers are not in PCR 4

**This is open.** It is why a host's firmware must run no code before the image.

**How it shows.** With Secure Boot off, an operator puts a UEFI driver on the boot partition, and names it in the variable `Driver0100`. OVMF runs it, then boots the image, and `tpm attest` accepts the chip. Such a driver could stay in memory and read the secrets. It could also extend PCR 4 itself, and unseal without booting the image. A card's option ROM can do the same.

**Cause.** Firmware records drivers in PCR 2, and a chip's policy and quote name only PCR 4.

**Why the image cannot mend it.** The driver runs first, and need not start the image at all. An init that checked PCR 2 would stop nobody.

**What would.** The policy could name PCR 0 and 2 as well. Their values differ for each model, firmware and card, so each chip would have to bind its own when an inspector sees the host, and a firmware update would then need a way through. That changes the box and what chips store, and is not built. Until then, inspectors must find a firmware that loads no such driver, or Secure Boot with keys that the operator neither has nor can change.

**Test.** `known_issue_a_firmwares_driver_runs_under_the_approved_measurement`, in `verification/image/alterations.py`, shows it with a driver that only prints. It fails once the attestation is refused.
