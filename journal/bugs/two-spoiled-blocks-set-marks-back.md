# Damage to a chip's file set its marks or its keyring back

**How it showed.** An independent review spoiled the newer pair of blocks in one stand-in's file, and put its disk back by one batch. With a box that had been away, it reopened the vault without an acknowledged enrollment. Release 0.1.0 took such a file for damaged.

**Cause.** To save a sync, 0.2.0 wrote each rise to [one pair of two](../marks-in-pairs.md). So the file always held earlier marks than those acknowledged, and a start fell back on them.

The keyring had a flaw of the same kind. A file that was cut short before its keyrings read as one that never had any. The chip then forgot which keys it had erased.

**Fix.** As in 0.1.0 there are two copies, and a rise syncs each in turn. Nothing earlier is left to fall back on. Each copy now also says whether the chip has kept a keyring, in bytes that both releases pass over.

A file of 0.2.0 is read with its twins, which the first change erases. If one of its pairs is wholly spoiled, its marks count as lost until the box has served again. A start leaves them as they are, so if a power cut tore both blocks on a majority, 0.2.0 can still reopen that fleet.

| option | against |
|---|---|
| Keep the pairs, and take a spoiled pair for lost marks. | One power cut can tear the pair on every box, and the vault would then stay closed for good. |
| Write both pairs each time. | As many syncs, and twice the blocks. A return to 0.1.0 would leave stale twins. |

**Cost.** Three syncs in a row before each acknowledgement, where there were two. [A third block](../two-syncs.md) has since saved one.

**What is left.** A file that 0.2.0 wrote last, and that is cut short before its twins, is byte for byte a file of 0.1.0. Its first start cannot tell that it had a keyring, or a later copy if that is spoiled too.

**Tests.** `damage_to_any_copies_undoes_no_marks_that_were_raised_or_read`, `no_damage_sets_back_a_file_of_the_second_release_before_or_after_its_first_start` and `a_file_that_is_cut_short_does_not_bring_back_the_keyring_of_a_new_chip`. `a_damaged_chip_is_an_error_and_never_a_blank_one` again spoils only two blocks.
