# What an operator hands to an approved release

**The problem.** A measured boot fixes the program, but the operator still writes its config and fills its folders. An independent review made
`tpm.connection` a link that led first to the true TPM and then to a file of canned answers. The box opened it anew for each job, so in 13 boots
the approved release "sealed" its root into that file. The same review had the inspectors' recipe certify a key of its own, since the recipe read the
handle `0x81010001`, which the TPM's owner can fill. All of this ran on `swtpm`. Six tests in `hostile/tpm/chip/host.rs` failed on the old code;
in one, a TPM that was swapped in after the quote got the root.

## The bus

| option | |
|---|---|
| Check that the path is a TPM device | It can change between the check and the use, and a second TPM passes. |
| Compile in `/dev/tpmrm0`, and open it once | Needed, but a host with two TPMs could still prove one and seal to the other. |
| Begin a new encrypted session for each job, as before | Its salt went to whatever key the other end offered. That stops a listener, and no one else. |
| **One device, opened once, and one session for the whole boot** | Only the TPM that the session began with can read or answer it. |

A blank chip salts the session to the endorsement key, which it derives afresh, and stops unless the certificate that it will show is for that key. So the
TPM that answers the verifier's challenge is the one that gets the root. A member's TPM proves itself by unsealing the root in the session. Counts travel in it too:
with a password session, a TPM that was swapped in could take the advances, and the true counter would stand still.

A member does not salt to the endorsement key, because deriving an RSA key can take a real TPM many seconds at each start. It would gain nothing:
someone who can alter commands on the bus can ask for the root themselves, before the box has extended the register.

The tests need another connection, so those settings are behind the box's feature `lab`. `cargo build` at the top of the repository has it, which keeps
`hushvault up --chip tpm` working, and `deploy/build` does not. `.ci/tpm` checks that on the release's own bytes.

## Every other input

| input | what it gave the operator | now |
|---|---|---|
| `TSS2_LOG` | The TPM's library prints the root. | Any `TSS2_` or `OPENSSL_` variable is refused. Only the boot image can stop `LD_PRELOAD`. |
| a link or a device among the files | By reading the code: the box's own reads and writes, aimed at its TPM or its memory. A pipe holds it at a chosen step. | Each file is opened without following links, and must be an ordinary one. |
| no `[tpm]` | By reading: the release serves a stand-in fleet of the operator's, and parses its traffic, while the TPM still unseals. | A release that sees the device refuses. |
| `tpm.certificate` | Another TPM's certificate. | It must be for the session's key. |
| `tpm.advance_ms`, `tick_ms`, `relays`, `site_delay_ms` | Wear and delay. | Only in the lab, since production has no use for them. |
| `batch_ms`, `workers`, `rebuild_mb_s` | Delay, which a host can cause anyway. | Kept, within ranges. |
| `peers`, `listen` | Nothing: peers prove their chips, and the other ports believe nobody. | Kept. |

## The inspectors' command

`hushvault tpm endorsement` runs the code that a blank chip runs. Deriving the key is not enough, since anything can repeat a genuine TPM's public
key. So the command also asks for one byte in the session, which only the key's holder can answer. The box no longer reads or writes the persistent handle.

## Retiring a release stays unbounded

A box that is kept from hearing of a retirement still unseals for the old release. We weighed these by argument, and built none:

| option | why not |
|---|---|
| A policy that expires by the TPM's clock | That clock stands still while the machine is off. The operator keeps one box in a cupboard. |
| A policy that needs a fresh signature at each boot | No box could start after a power cut without the custodians, whose keys would be needed for every restart. |
| Take the box's seat away | It still has the fleet's seed, which is what a flawed release gives away. |

Only a new seed ends what an old box knows, and the seed cannot rotate yet. So this stays among the README's limits.
