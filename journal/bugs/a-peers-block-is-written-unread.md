# A peer's block was written unread

**How it showed.** An independent review found three ways.

- A box failed for a moment to read the last sound copy of a block, and wrote a peer's spoiled one over it. After a power cut the vault stayed closed for good. Release 0.2.0 does that too.
- A fetched block had no [parity](one-spoiled-page.md). Once every box had been rebuilt, one spoiled page closed the vault again.
- Our first fix (553e724d) wrote over no block that failed to be read. Then one bad sector kept a box from ever catching up.

**Cause.** A block is sealed as a whole, but went to the disk piece by piece, before anything could judge it.

**Fix.** The pieces wait in memory. A block that opens is then written as a flush would write it, and any other is dropped.

**Cost.** Memory for the blocks on their way, at most 40 of about 256 KiB for each log, and one more opening of each.

**Tests.** `a_fetched_block_gets_its_parity` and `a_block_that_fails_to_be_read_is_replaced_by_a_sound_one_and_by_no_other`.
