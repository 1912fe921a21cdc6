# A full disk halted a box, or kept it waiting for room that only it could make

**How it showed.** An independent review found four cases:

- One "no space left" in the sync of a segment under repair halted a box.
- So did one in a write of the chip's rollback counters.
- A box whose chip had no room for a key said only that it did not answer.
- A box that had missed a rotation never came back on a disk that was 65% full.

**Cause.** A sync was tried again only for a file that this process had begun, and only up to 32 MB. Only some of the chip's writes waited, and the status did not know of them.
A write that waited blocked its log's thread, which also removes the files that have been replaced.

**Fix.** A box keeps all that it has written to a file since the last sync, and syncs after 32 MB. After a sync that finds no room it drops the file from the cache, and writes all of that again.
Every write of counters or keys waits, and the box then says that its disk is full.
While a store waits for room, its checks, listings and removals overtake the write. We dropped a separate thread for removals: one that ran late could remove a file that had just been fetched again.

**Cost.** One more sync for each 32 MB of a hurried merge or a fetch.

**Test.** `a_box_that_waits_for_room_removes_the_files_that_it_no_longer_needs`, `a_sync_waits_for_room_in_an_older_file_and_drops_what_another_process_left_unsynced`,
`a_write_that_waits_for_room_says_so`, and the other tests in `disk_faults.rs`.

## Parts of many segments filled the disk

**How it showed.** With room for only two or three segments, a box that had missed a rotation waited for room for ever.

**Cause.** A segment frees the one that it replaces only once it is whole. We blamed the fetches, and began only as many as fit (32b33c1c), which did not help. A listing of the full disk then showed five parts, one from each log's own merge.

**Fix.** With room for fewer than 110 such segments, merges and fetches of all logs take turns.

**Cost.** With less than about 5 GB free, a full-size box catches up one file at a time. It still needs room for one segment, its journal and its blocks.

**Test.** `with_room_for_two_segments_merges_and_fetches_take_turns` covers the turns. A really full disk needs root, and was tried only by hand.

## A restart left a part in the way

**How it showed.** An independent test restarted a box in the middle of a turn, with room for 1.6 segments. Another log took the turn, filled the disk beside the abandoned part, and waited for good.

**Open, after an attempt that lost keys.** In `54e58262` a box that was short of room removed each unfinished segment that had no turn, while some peer said that it had no hole. On a really full disk it then came back.
An independent tester lost 34 keys with that. A truncated segment passed for an unfinished one, and the peers had not yet noticed their own bad page. A peer's word shows only what it last read, so we undid the fix.

We had dropped resuming the part first: peers may have replaced that file, and a merge may come out under another name.

**Test.** `a_box_that_is_short_of_room_removes_an_abandoned_part` is expected to fail.
