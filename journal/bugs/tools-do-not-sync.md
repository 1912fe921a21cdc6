# The tools did not sync the files that they wrote

**How it showed.** An independent tester of the operator's tools found it by reading, and a test then showed the missing syncs. No real power was cut.
A power cut at the operator's desk could leave a fleet file or an order empty, in place of the one before. It could also lose a custodian's new key, or a share of the pepper secret, after the tool had said that it was made.

**Cause.** `publish` renamed a draft that it had not synced. Secrets were synced, but not their folder, by a second copy of the chip's code for new files.

**Fix.** `publish` syncs the draft and then the folder. Secrets are made by the chip's code, which does the same.

**Cost.** One or two more syncs for each file. A folder that cannot be read or synced now gives an error.

**Test.** `a_key_and_a_paper_are_synced_and_then_their_folder` in `crates/cli/tests/fleet/commands.rs`.

**Review.** An independent tester found nothing but that cost. In a folder that can only be written, `make custodian` fails, and leaves the key's file there.
