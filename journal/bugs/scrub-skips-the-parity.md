# The scrub never read a block's parity

**How it showed.** An independent review found it by reading. A block's parity could rot unseen, and the block then no longer outlived the loss of one page.

**Cause.** The parity is read only when the block does not open.

**Fix.** After a block has opened, the scrub works its parity out again, and rewrites it if the disk's differs or cannot be read. The parity has pages of its own, so a power cut in that write cannot harm the block. A file with no parity at all is left alone, since the disk may be full.

**Cost.** One more seal and one more read of a page for each block that is scrubbed.

**Test.** `the_scrub_writes_a_blocks_spoiled_parity_again`.
