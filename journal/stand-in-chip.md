# The stand-in chip's file

**Problem.** The marks are written before every acknowledgement, and a power cut must leave the old marks or the new.

**Choice.** Two checksummed slots, each in its own 4 KiB block, written in turn with one `fdatasync`. Writing a new file
and renaming it would need a second sync for the folder, and would lose the lock that keeps one process on a chip. A test
tears a write at every changed byte.

The membership is written once, after the device's keys, and only then flagged in both slots. So an unfinished write
leaves a chip that can still join, and later damage is an error rather than a blank chip that could found a second fleet.

**Limit.** Later damage to the newer slot looks just like a torn write, and the chip falls back by one write. Telling them
apart would take a second sync for each batch. Root can roll the whole file back anyway; real hardware must allow neither.
That second sync [has since been added](bugs/chip-falls-back.md).

**A wrong guess about the disk.** A sync fails if the file has been removed or replaced, since it would then keep nothing.
At first it also failed if the file had been cut short. That was dropped: the next append hides the cut anyway, and for
the record files it would halt a box over damage that peers can repair.
