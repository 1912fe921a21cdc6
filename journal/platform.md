# The platform

**Problem.** The crate `box` had 5,455 lines, and any of them could reach the seed. Only the chips, the peers' TLS, the handing over of
the seed and a few signatures need to. The rest should be unable to, even if its author wanted it.

**Two crates, not one.** The factory, `fill`, the inspectors' command and the TPM's hostile tests all need a whole chip: they join it to a
fleet of their choice, read its seed and make it sign. A host must be able to do none of that.

| option | verdict |
|---|---|
| A feature that exports the chip | Cargo unites features, so the README's build would open the boundary. |
| Private chips, and the TPM's tests as unit tests | They need the lab's emulator and both programs. The tools would copy the file's format. |
| **A crate `chip` on which the host does not depend** | The same wall as for the kernel, with one test. The hostile tests changed only in their names for things. |

Both crates are trusted, and count as the platform. `platform/src/lib.rs` is all that a host can call.

## Holes that the first design had

| a host could | so now |
|---|---|
| found a fleet of its own on a second chip, show that vault to the true member, and have the seed given to the chips that it seats; or read the true vault's frames through that fleet's link | a process takes one chip |
| drop a read halfway through a frame, and have the rest reported to it as pings | `receive` and `send` consume their end of the link, and return it only when done |
| send a message of its own of 4 GiB, whose length wraps, and have its tail read as the kernel's frames | the length is checked |
| set `TpmConfig::connection` in code, since only the config's parser hid it | the platform overwrites it, except in the lab's build |
| lengthen the tick, in which the bound on a rollback is counted | it sets only the batch and the rate of a rebuild |
| name the issuers and the era for a call, or the charter for a hello | the member copies them from its vault |
| have a `Status`, a fleet file or a `Claim::Founded` of its own signed | they are made from the vault and the chip's tenure; only the question is the caller's |
| skip a statement's barriers | a report needs an `Asked`, which only `catch_up` makes |
| carry on as a blank chip after a join that failed | a failed join drops the chip |

## What a host can still do

- **A crate is no enclave.** `main` is the host's. Before it calls the platform it can read a stand-in's file, or write commands to
  `/dev/tpmrm0` while the register still unseals; later it can read `/proc/self/mem`. Safe Rust allows all three. Custodians must still look
  through a release for such code. What they are spared is its logic.
- It can leave out `follow` and `tend_tpm`. The box then goes by an older charter, and its TPM goes on unsealing for a retired release,
  as if it had been cut off before the amendment. Unlike such a box, it still votes.
- It names the seat that a frame came from, and can hand its own vault a frame that this vault sent. So every frame says inside whom it is from and for.
- It tells the time of day, by which tokens expire. An attacker has every clock anyway.
- It can wear out the TPM, and stop the box.

## One way to do each thing

One `HeldChip` replaced `FileChip`, `TpmChip` and `AnyChip`. One file of marks serves both kinds: a stand-in's "has joined" is a count that
rises once. The TPM's file is sealed by the kernel's `Sealer`. One error type replaced two. The chips' files and the hello changed format.

A read error on `chip`, `chip.marks` or the disk's `version` used to pass for a missing file. That could cost a chip its marks, or overwrite a later
format's marker. Each now stops the box with the error.
