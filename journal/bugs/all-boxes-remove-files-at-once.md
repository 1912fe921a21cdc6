# All boxes removed their files at once, ten seconds after a start

**How it showed.** In most runs of 45 boxes, one early second had a p99 of 200 to 365 ms, against 115. We had [blamed the scrub](../what-wakes-45-boxes.md#the-slow-start-not-mended), which begins at the same moment.

**Cause.** A trace of every job showed 45 journals' syncs taking about 200 ms, exactly 10 s after the start, beside jobs that removed files. Leaders then took the silent followers off their relays for a second.
A box looks for needless files every 5 s, and removes one at the second look that finds it. The merges after a start leave many. Boxes that start together look together, so no majority was spared.
The boxes shared a disk that was mounted with `discard`, where a removal holds up syncs. On separate disks the stall would be shorter, and still at all boxes at once. We did not measure that.

**Fix.** Each seat and log takes its second look at a tick of its own, and so all later ones. For 45 boxes that spreads them over the 5 s. No file goes sooner than before, and the first go up to 5 s later.

| the worst p99 of a second, in the first 7 s of load, ms | |
|---|---|
| before, or with only this switched off | 201; 365; 300; 359 |
| now | 133; 120; 116; 125; 118; 120; 123 |

Some runs of both kinds still have a second of 146 to 160 ms, 8 or 9 s into the load. Vaults' threads also pause for 12 to 28 ms now and then, many at once, as if their tables grew. Neither is traced.

**Test.** `no_two_logs_of_45_boxes_that_start_together_remove_files_in_the_same_tick`.
