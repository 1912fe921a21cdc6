# A serving fleet went over to an abandoned history by itself

**How it showed.** An independent review restored three of five stand-ins from images, and reopened them, while the other two were paused in a later era. When those resumed, the three halted, and all that they had acknowledged since the restore was lost. Nobody gave an order.

**Cause.** The two passed for stranded, so the fleet began a new era with them. Their copies compared freshest. Only the tools looked for two histories.

**Fix.** On stand-ins, a box drafts with no copy from a later era than its own marks, unless it has itself been in that era since it started, or an order names that copy's box. Without an order it accepts no such copy either. The fleet still begins a new era, from its own copies, and the two halt.

**Cost.** A box that slept through an era does not count toward the next one that has no order.

**Test.** `with_no_order_a_box_neither_drafts_nor_accepts_a_copy_of_an_era_that_it_had_no_part_in`.

A later test found that a box of a rival opening of the same era kept the others from drafting, and so closed the vault. It is now left out too: `a_box_of_a_rival_opening_does_not_keep_the_others_from_a_ballot`.
