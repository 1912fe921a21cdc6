# A box that had no room for a new epoch's key halted

**How it showed.** On real processes, with the chip's file system full. An independent review found it.
The leader of log 0 stores a key first, and its successor makes another. So the monthly rotation could have halted one box after another, until the vault closed.

**Cause.** Only the disk waited for room. A chip used to write in place, but a key grows a stand-in's file, and makes two new files beside a TPM.

**Fix.** Each of those writes is repeated until there is room. The box keeps its vote.

**Cost.** It acknowledges nothing meanwhile, and says only that its disk or chip does not answer.

**Test.** `a_box_that_has_no_room_for_a_new_key_waits_and_does_not_halt`. Its bad host does not refuse the writes beside a TPM, which share the code.
