# One spoiled page lost a whole segment, or closed the vault

**How it showed.** The same 4 KiB were spoiled on every box while all were down. In a segment's first page that lost all its accounts. In a block it closed the vault for good. An independent review found this bug.

**Cause.** A segment did not open without its summary, and a block is sealed as a whole.

**Fix.** A summary is worked out again from the rows. A block's file ends with the XOR of its pages, from which a start makes up any one of them. Release 0.2.0 reads only the block itself, so neither needs a format.
Sealing blocks page by page was dropped: a lost page would still take lanes or counts that no ledger can do without.

**Limit.** Two spoiled pages of one block on every box are still too many. Blocks that 0.2.0 wrote have no parity.

**Cost.** Up to 8 KiB more for each block that is written, and one hash of it.

**Test.** `a_spoiled_first_page_is_written_anew_from_the_rows` and `one_spoiled_page_in_each_block_loses_nothing`.
