# One second of full disks closed the vault

**How it showed.** A write that found no room halted its box, and so cost it its vote. All disks fill at the same rate, so a majority halted together.
`fleet status` then said that the boxes might still have their votes, and to restart none.
An independent review found this bug.

**Cause.** Every failure of the disk was taken for one after which nothing is known about it. And `fleet status` counted a halted box's seat as a vote.

**Fix.** A write, a sync or a removal that finds no room, or no quota, waits and tries again (the host's `stalls.rs`). The box acknowledges nothing that is not synced, takes no calls, and keeps its vote.

A sync that fails may drop its data, and the next would then succeed without it. So the box keeps each file's unsynced writes, and makes them all again before it syncs again.
It still halts if it cannot know them all: when an earlier process may have left some in the file, or past 32 MiB. It also halts on any other error.

`fleet status` names the boxes that wait, and says to make room. It counts halted boxes as having no vote, so it calls the vault closed when a majority have halted, and says to restart those.

Ten boxes under a light load had four to ten disks full, for 1 to 40 s. Each time all were ready within a second of having room, with no reopening, and no key was lost.

**Not covered.** A chip's file is overwritten in place, which needs no room, unless its file system copies on write. There a full disk can still halt a box.
A sync that finds no room is tested on a disk in memory only.

**Cost.** Each write is copied once more, which was not measured. A saving of tables that finds no room now waits too, where it failed, but it still stops 1 GiB short of a full disk.

**Test.** The unit tests of `stalls.rs`, and the fleet tests `boxes_whose_disks_all_fill_keep_their_votes_and_go_on_once_there_is_room` and `status_calls_the_vault_closed_once_a_majority_have_halted`.
`a_full_disk_stops_its_box_and_no_other` demanded a halt. It now demands that the box says why it waits, acknowledges nothing, and goes on without a restart.

**Review.** An independent review ran five boxes on one small tmpfs, chips and logs included, and filled it under enrollments for 1, 6 and 15 s. All five waited, and were ready within half a second of having room.
It also restarted one box, and then all, while the disk was full. None of 2,541 keys was lost. On tmpfs only writes find no room, so the second try of a sync was only read.
