# A start stood on segments that hid rows which it had in memory

**How it showed.** In the simulator, a box that called itself whole gave up on every call for some accounts (seed 9, hostile, with amendments, on TPMs).
And a power cut in the middle of a segment's write left a whole box with a gap (seed 85 of the resizings). It was never released.

**Cause.** A start took every segment that opened. One lay above a hole, which the replayed chain had filled in memory, so no repair saw a gap. But a read begins at the newest segment, and could not cross the hole until the partition's next merge.
The other had a first page and no last one, and so counted as damage.

**Fix.** Where memory joins the sound segments, a start drops all newer ones. The usual merges write their rows again.

**Cost.** No wrong answer and no loss. The gateway had to ask another box.

**Test.** `a_start_stands_on_no_torn_or_loose_segment_whose_rows_it_has_replayed`.
