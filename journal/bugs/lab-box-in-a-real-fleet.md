# A box that was built with `lab` could hold a real fleet's secrets

**How it showed.** An independent review found it by reading. A plain `cargo build` has the feature `lab`. Its config can name the TPM's connection, and so read the root. It can also leave a stand-in unsealed, and shorten the kernel's tick. Only a warning kept such a box out of a real fleet.

**Cause.** Nothing told a box whether its fleet was real.

**Fix.** A release's `make charter` marks the charter `production`, and custodians sign that. A box with `lab` neither founds nor joins such a fleet, nor starts on one of its chips. It also takes only a software TPM, so it cannot reach a real one even if custodians approve it by mistake. Signers are told when a charter lacks the mark.

| option | why not |
|---|---|
| Leave `lab` out of a plain build | `cargo build` and then `hushvault up` must work. |
| Take a sealed stand-in for a real one | `up` seals its stand-ins too. |
| Mark the lab's charters instead | The local fleets of 0.1.0 and 0.2.0 have no mark, and must open. |

**Cost.** None in service.

**What is left.** A charter's bytes never change, so a fleet on stand-ins that an earlier release founded cannot be told from a local one. A box with `lab` still serves it. In any build, whoever writes a blank stand-in's config chooses the key that it is sealed under.

**Tests.** `a_box_that_was_built_with_lab_neither_founds_a_production_fleet_nor_runs_on_its_chip`, the refused device in `hostile/tpm/slow.rs`, and `.ci/release`.
