# One failed read made a box remove a sound block

**How it showed.** At a start, one read of one block failed. The box went on without it, and removed the file 5 to 10 s later. It was the last copy of some keys. An independent review found this bug.

**Cause.** A block counted as merged if memory had none of its rows left, though memory had never had them. A repair had the same flaw: it wrote a peer's bytes unread over a page that had only failed to be read.

**Fix.** A block goes only once sound segments cover it. A start reads a failing block again, page by page. If that fails too, the box keeps trying, and loads its ledger anew once it can read it. Only pages that open are written over a segment's own, and [likewise a block](a-peers-block-is-written-unread.md).

**Cost.** Blocks within the range of a page that is lost everywhere are kept with it.

**Test.** `a_block_that_a_start_went_without_is_kept_until_segments_have_its_rows` and `a_peers_spoiled_page_is_not_written_over_a_good_one`.
