# A box with damaged blocks never read its segments

**How it showed.** Three boxes had one fault at a time, and all were ready in between. Two restarted with damaged blocks and segments, and the third then lost its disk. 64 keys of 1,000 were gone. An independent review found this bug.

**Cause.** The host began a check at the start, when such a box had an empty ledger. The ledger that it later made from a peer's blocks stood on its own segments unread. Above 256 MB a log, any start read only a sample.

**Fix.** The kernel knows of each segment whether it has read it, and [is no copy until it has](../wholeness.md). The sample is gone.

**Cost.** A restart takes one reading of the disk.

**Test.** `a_box_whose_blocks_are_damaged_too_still_reads_its_segments_before_it_is_ready`.
