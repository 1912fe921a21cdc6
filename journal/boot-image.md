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

It guards only availability. The operator may be the attacker, so safety comes from the seven requests being all that there is.

| option | verdict |
|---|---|
| SSH with forced commands | A C server as root, and one mistake from a shell. |
| Mutual TLS | Each host needs a certificate, which the operator must fetch or pin: one more ceremony for each box. |
| Signed requests on the admin port | It changes the box, and is gone when the box does not start, which is when it is needed. |
| **Noise NNpsk0, with a key for each host derived from the operator's key and the host's name** | Chosen. Both ends are proven with one line in `host.toml`. A stolen disk opens no other host, and a request that is led to another host fails. But operators share one key, and changing it takes a visit. |

`configure` replaces the whole config, and not just the two lists, since a founded fleet must also add `fleet`. `stop` and `reboot` take one host, so that no slip closes the vault. The channel runs in the init, as root: a second process would need a third protocol to ask for the same things.

The channel cannot read a config back, so `hushvault config` edits the operator's copy and sends it whole, and [each host remembers what was revoked](bugs/old-config-revives-a-gateway.md). That command took over `list-boxes` and `gateway-keys`. The other scripts stay, for stand-ins and gateways, which have no channel.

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

We wanted to put the evidence in the order's file, so that a custodian needs no network. That proves nothing: an endorsement key only decrypts, so without a fresh challenge anyone can pair a genuine certificate with a quote from a key of their own. We also rejected addresses in the file, which would let its author aim a custodian's machine. So `sign` must be given addresses, or [be told that the chips were checked elsewhere](bugs/signing-for-an-unproven-chip.md). No promise rests on it, since members attest a chip again before they give it the secrets.

## What failed

- The first image did not start the box: we allowed CUBIC, and had not compiled it.
- Under QEMU 7.2's `-cpu max`, a status request worked, and a config did not decrypt. With `vaes=off` all works. We take that for a flaw in the emulator, and did not find it in its source.
- QEMU's `-kernel` gave a chip that was refused, probably because QEMU writes into Linux's header. That case checks only that the command line and the initrd are ignored.

## An independent review

Someone who wrote none of this ran three emulated hosts from the manual, with inspectors' certificates, five custodians and two different builds. Gateways were started by hand, for want of SSH and systemd, and the lab's tool played the account service.

They founded the fleet, enrolled, upgraded, emptied a disk, cut the power and reopened, gave a seat to a new machine, and asked why it was slow. The key and its count came back after each. One ordinary reopening, on a starved machine, [needed a second order](bugs/second-signing.md#a-reopening-that-is-too-slow).

**The manual was nearly enough.** It now also says:

- how inspectors make their root, which the founding called by another name;
- that the config must name `host.pem` before any disk is written, and that `gateway.toml` must follow `hosts`;
- to wait for the hosts before `make charter`, which gives up after 2 s;
- what `OLD` and `NEW` are, how to propose `rotate`, and to set `ADMINS` again when `hosts` changes.

The shortening had lost four things that still hold: use the pass secret that is in service, repeat a trial move after each wait, a machine that moves keeps its chip, and a restored history needs a new disk too. Three lines of the changelog had also gone into 0.3.0's section.

**As its operator they got no shell, command or secret:**

| tried | result |
|---|---|
| the retired image, or a `SysPrep` entry before the approved one, on a member | The TPM unseals nothing. |
| commands and paths as time servers | They are looked up as names. |
| `/proc/self/mem` as the certificate | The box cannot read it, and ends. |
| devices and symbolic links in place of the log, the draft config and the data | None is opened or followed. |
| the last log as a hard link to `chip` | The channel shows that file, which is encrypted, and which the operator has anyway. |
| another operator's key, and 106 strings of junk on the channel | No channel opens. |
| 224 requests to the admin port, most of them malformed, and junk to the other ports | Five documented pages answer, and the box serves on. |
| searching disks, logs and those answers for the key and the password | Neither is there. |

**The two kinds of measurement** were checked by reading. A quote and a policy each include the selection of registers, so one kind fits the other only by a preimage. An owner can plant a slot of the old kind, but cannot put the root in it, so it cannot make a chip seal in that kind. A chip that joins under this release cannot go back to 0.3.0, which the manual now says. Firmware costs no chip only while it records nothing in PCR 2, which no real firmware has shown.

**Three defaults changed:** [an old config](bugs/old-config-revives-a-gateway.md), [an unproven chip](bugs/signing-for-an-unproven-chip.md), and [the exit code for a slow fleet](bugs/status-misleads.md). Under the same pauses, ten runs then gave 0 seven times and 3 three times. The new init ran in an image that was repacked by hand, with no box.

**Not tried:** a crafted ext4 that passes `e2fsck`, malformed messages under the channel's key, a hostile name or time server, input on the serial port, and the firmware's own parsers.

## The release's checks

On `737e699a`, `.ci/release --image` built the programs and the image twice, in two folders, and the bytes were the same.

`life` then **failed** on that image, in its step for a revoked gateway, which had never run. The step before it left its deliberately bad config in the operator's `config.toml`. So `hushvault config` took the fleet for one with logins, tried `ssh`, and rightly failed. The bad config now has a file of its own, and no demand changed. All twelve steps then passed, and so did `rebooting`.
