# A page's last copy was never offered

**How it showed.** In [the check of the promises](../check-of-promises.md#after-the-new-store), a power cut spoiled each page of the segments on all boxes but one. Three logs of five were never mended.
All boxes said that they were ready, and the accounts in those pages went unserved for good. None got a false answer. An independent review found it.

**Cause.** A box that had lost a segment's first page fell back on the older segment. Boxes offered only the segments that they stood on, so nobody asked it for its good pages of the newer one.

**Fix.** A box also offers the damaged segments that nothing sound has replaced.

**Cost.** Not measured.

**Test.** `verification/faults/run --boxes 5 --seed 1208206 --scenes ragged_pages` leaves 3,466 calls unserved without the fix, and none with it. CI has `a_segment_that_has_lost_its_first_page_still_lends_the_last_copy_of_another`, on processes.
That also passes with this fix taken out, since a box with a gap now mends its own spare segments, and then stands on them. `a_box_offers_its_peers_a_segment_that_it_cannot_open_itself` fails without it.
