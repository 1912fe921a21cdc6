# A copy of a stand-in reopened the vault without what its original had acknowledged

**How it showed.** An independent review copied a box to a second place. The original then acknowledged 20 enrollments. After a power cut the copy and a box that had been away reopened the vault, and all 20 were gone.

**Cause.** A stand-in's marks are in its file, so the copy vouched for its own old ones. Only the runbook forbade the copy.

**Fix.** The marks say where they were last exact: the machine's id, and the file's path and inode. On another machine, or with both path and inode changed, they are inexact, as a TPM's are after a sudden power cut. The chip then has no say in an ordinary reopening until its box has served.
We first thought of calling them lost. But a fleet whose machines were all replaced could then never open. Inexact marks leave custodians `--give-up-exactness`, whose warning says what it risks.

An independent tester then lost a key in two more ways. A copy on another small volume got the same inode's number, so the volume now counts too. That fell short once the old volume was unmounted and its number reused, so the file's time of birth counts as well. And a copy from between the founding and the first opening was never checked, so every chip that has joined a fleet now is.

**Cost.** That order is needed if a majority of the chips move while the vault is closed, or if their machines make a new `/etc/machine-id` at each boot. `up` and `reopen --dir` give it, with the warning, for a folder that was copied whole.

**What is left.** A clone or a volume's snapshot that keeps the machine's id, a file last written by 0.2.0, and an original that returns after its copy has served all look like a chip that was only switched off. That is [the restored stand-in](restored-stand-in.md).

**Tests.** `a_stand_in_that_last_served_elsewhere_has_no_say_unless_the_whole_folder_was_copied` and `a_copy_of_a_chip_is_inexact_until_it_has_served_and_one_that_is_renamed_is_not`, and those in `chip/src/home.rs`.
