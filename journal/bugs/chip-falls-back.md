# Damage to a chip's file set its counters back

**How it showed.** It was found by reading, and a test then showed it. Raise the marks, spoil the block with the newer copy, and the chip starts with the
marks from before. It would accept an order that lacks its last acknowledged entries, or a second order for one era.
An independent review found this bug.

**Cause.** Each change went to one of two copies. A start cannot tell later damage to that copy from a write that a power cut tore, so it had to believe the other.

**Fix.** A change is synced to one copy and then to the other before it counts. A power cut spoils at most one, and the other has the old marks or the new.
Damage to one loses nothing, and damage to both is an error, as before. A start writes both again, since the last run may have died between the two.
A TPM's `chip.marks` is written by the same code.

**Cost.** Three syncs in a row before each acknowledgement, where there were two. On slow disks that [had calls reach their deadline](rivals-outwait-their-deadline.md). To sync the first copy beside the journal [was tried, and undone](early-marks-close-the-vault.md). The format is the same. [Two pairs](../marks-in-pairs.md) have since brought it back to two.

**Test.** `damage_to_any_copies_undoes_no_marks_that_were_raised_or_read`, in `crates/chip/src/tests/marks.rs`.

**Review.** An independent review read the order of the two writes, with a cut or damage at each, and found no flaw. A TPM's start writes both copies again only if it finds a last write. Otherwise its marks are inexact in any case.
