# A TPM believes its host

**This is open, and no fix exists** with a TPM. It takes hardware that runs the code itself.

**How it shows.** Someone buys a genuine TPM, and tells it that an approved release has booted. It passes every check, and if custodians seat it, its owner reads the root. So does whoever can command a box's TPM during boot, or replace its firmware.
Root on a running box reads the secrets from its memory.

**Why no fix exists.** A TPM knows only the commands that it is sent.

- In run A a sound host boots the release, which sends the TPM some commands and talks to the fleet.
- In run B the owner's own machine sends the firmware's measurement, and runs the same release under a debugger.

The TPM and the fleet get the same bytes in both, so no check of ours can tell them apart. If A gets the secrets, as any new box must, so does B. A key in the image does not help: the operator has the image.

Nor can the secrets stay inside the TPM. It cannot judge a log or run the exchange, so it would have to decrypt any record for the program that asks, and in B that program is the owner's.

**What is done.** What tells A from B lies outside the wire, so people must look. The charter can name [inspectors](../../docs/tpm.md#who-vouches-for-a-host) in place of the TPM's maker, and then a bought TPM is refused
(`a_maker_vouches_for_a_tpm_on_a_workbench_and_an_inspector_only_for_those_inspected`). No chip gets a seat without the custodians. The docs list [what a host must be](../../docs/tpm.md#what-a-real-host-must-do), which includes having no root. [The boot image](../../docs/tpm.md#the-boot-image) has none.

**Test.** `a_genuine_tpm_outside_a_sound_host_gives_its_owner_nothing` is expected to fail.

**Review.** An independent review read the argument, and found one step missing. It assumes that a box needs the whole secrets. If each held only a share, and they judged passwords jointly, one bought TPM or one root would get only a share.
But any 23 boxes must serve, so 23 shares must suffice, and the operator has every host. So no fix exists against him. That a single host is enough is this design's doing, and only another design would change it.
