# A segment that was written over a longer one left records behind its end

**How it showed.** An independent review found it by reading, before any release had it. In a test of the segments, 50 rows stayed in the file beyond its last page, where [no purge](../purging.md) looks. It was not shown on processes.

**Cause.** [A merge no longer removes the file of its name](merge-removes-its-last-output.md), since one name was taken to mean the same bytes. But two segments of one name can differ, for example in the records that a conversion from 0.1.0 left out, and so in their length. A fetch over another layout did the same.

**Fix.** Once a merge or a fetch has made a segment sound, it zeroes any pages of rows that follow its end. To do that any sooner could destroy the only copy of a row. So could our first version, which did not ask whether the last page ends the partition: a peer's first page can cut a longer layout short.

**Cost.** One more read for each, which nearly always finds the end of the file. After a power cut between the two steps, the tail stays until the segment is replaced.

**Test.** `no_row_is_left_behind_a_segment_that_is_written_or_fetched_over_a_longer_layout`, and the next.
