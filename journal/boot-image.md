# A boot image with no way in

**The problem.** `docs/tpm.md` demanded an image with no login, and the project built none. The runbook needed SSH and `sudo` at every step, so root on any host had the secrets. An earlier sketch booted Debian's kernel under systemd's stub. With Secure Boot off, that stub takes a command line from the boot entry and records it in PCR 12, which a chip ignores.

The rule to meet: nothing that an operator controls may change what runs under an approved PCR 4. The box and its policy stay as they are.

## What the firmware starts

| option | verdict |
|---|---|
| systemd's stub, with Secure Boot | It then ignores the boot entry's options. But the operator can turn Secure Boot off, and PCR 4 does not show that. Later stubs also read add-ons and credentials. |
| systemd's stub, with PCR 7 or 12 in the policy | It changes the box and every chip's policy. |
| The init checks `/proc/cmdline` | Too late: `rdinit=` or a second initrd replaces the init. |
| GRUB with a built-in config | It falls into a shell on an error, under the same measurement. |
| A stub of our own, before Debian's kernel | Rust for UEFI needs another target and `unsafe`, and C is no better. That kernel also has `kexec`, sleep, modules and thousands of drivers, which the init could only switch off at run time. |
| **Debian's Linux source, with our config, as one EFI file** | Chosen. The command line and the files are inside the measured file. PCR 4 gets three events, whatever the version. What is forbidden is not compiled. |

Only the last was built; the others lost by reading. It costs 16 minutes of CPU (88 s on a busy 32 cores), and a list of drivers that operators may have to extend. The image has about 16 MB. A fix to Linux is a new release, as it would be with any of them.

`CMDLINE_OVERRIDE` alone leaves the entry's options in memory for early code to read, and x86 has no way to refuse a second initramfs but `noinitrd` in the stub. So `linux.patch` changes three lines: the stub sees no options, and `INITRAMFS_FORCE` may be set. Each hole is then closed twice. Without the patch and those settings, both of the emulator's cases failed: Linux took the entry's initrd, and ran the program that its command line named.

**What no image can do** is stop code that runs before it and is recorded elsewhere. We tried a `Driver####` entry, and it ran under the approved measurement, so [that now covers PCR 2 too](bugs/drivers-are-not-in-pcr-4.md). We had guessed that OVMF's built-in shell would go unrecorded too, but it changes PCR 4.

Linux prints registers when it panics or stalls, and a slow drive can make it stall. So the init silences it before the box starts. Booting silently would have hidden why a machine does not boot.

## The disk

| option | verdict |
|---|---|
| ext4 as it comes | Linux does not promise to withstand a crafted one. |
| ext4 over dm-crypt with integrity | Its key must be sealed for the next release too, which is a second chip. Sectors can still be put back one by one, which gives a crafted file system again. |
| `fuse2fs` as another user | Linux would parse nothing. But Debian's does not use the journal, so a power cut could lose what a box has acknowledged. |
| The box on a bare partition | The real fix. It changes the box. |
| **`e2fsck` as another user, then ext4 with `nosuid,nodev,noexec,nosymfollow`** | Chosen. [What it leaves](bugs/a-drive-reaches-ext4.md) is a known issue. |

The boot partition is never mounted. The init writes it with `fatfs`, which is safe Rust.

## The operator's channel

It guards only availability. The operator may be the attacker, so safety comes from the six requests being all that there is.

| option | verdict |
|---|---|
| SSH with forced commands | A C server as root, and one mistake from a shell. |
| Mutual TLS | Each host needs a certificate, which the operator must fetch or pin: one more ceremony for each box. |
| Signed requests on the admin port | It changes the box, and is gone when the box does not start, which is when it is needed. |
| **Noise NNpsk0, with a key for each host derived from the operator's key and the host's name** | Chosen. Both ends are proven with one line in `host.toml`. A stolen disk opens no other host, and a request that is led to another host fails. But operators share one key, and changing it takes a visit. |

`configure` replaces the whole config, and not just the two lists, since a founded fleet must also add `fleet`. `stop` and `reboot` take one host, so that no slip closes the vault. The channel runs in the init, as root: a second process would need a third protocol to ask for the same six things.

The channel cannot read a config back, so `hushvault config` edits the operator's copy and sends it whole. That command took over `list-boxes` and `gateway-keys`. The other scripts stay, for stand-ins and gateways, which have no channel.

## Ceremonies

Commands to found 45 boxes with five custodians, counted from the manual:

| | before | now |
|---|---|---|
| keys and the config | 15 | 15 |
| at each machine: two by an inspector, and two to write its disk | 180 | 180 |
| attesting | 225 | 0 |
| the charter, five signatures, and `found` five times | 11 | 11 |
| opening, the first epoch and the statement | 12 | 12 |
| all | 443 | 218 |

Away from the machines that is 263 before, and 38 now for any number of boxes. `make charter` and `order sign --admins` each attest all chips at once.

We wanted to put the evidence in the order's file, so that a custodian needs no network. That proves nothing: an endorsement key only decrypts, so without a fresh challenge anyone can pair a genuine certificate with a quote from a key of their own. We also rejected addresses in the file, which would let its author aim a custodian's machine. So `sign` attests only when it is given addresses, and warns otherwise. No promise rests on it, since members attest a chip again before they give it the secrets.

## What failed

- The first image did not start the box: we allowed CUBIC, and had not compiled it.
- Under QEMU 7.2's `-cpu max`, a status request worked, and a config did not decrypt. With `vaes=off` all works. We take that for a flaw in the emulator, and did not find it in its source.
- QEMU's `-kernel` gave a chip that was refused, probably because QEMU writes into Linux's header. That case checks only that the command line and the initrd are ignored.
