# A hostile drive reaches Linux's ext4 code

**This is open.** It was found by reading, and no exploit is known to us.

**How it shows.** The boot image mounts the operator's ext4 partition. Linux does not promise to withstand a crafted file system, and a flaw there would give its author the machine's memory.

**What is done.** `e2fsck` checks the whole file system first, as a user with no access to the TPM, and the init mounts nothing that it rejects (`a_crafted_file_system_is_not_mounted`, in `verification/image/alterations.py`). Linux panics at its first oops.

**What is left.** A structure that `e2fsck` passes and Linux mishandles. Any operator can write one, with no special drive. A flaw in `e2fsck` that lets the disk choose the verdict. And a drive with its own firmware, which shows one thing to the check and another to Linux.

**What would mend it.** Nothing cheap: no second check or mount option stops a drive that changes its answers. The box could keep its files on the bare partition, with a small allocator in Rust. [The other options](../boot-image.md#the-disk) were worse.

**Test.** None shows it, since that takes a flaw in Linux.
