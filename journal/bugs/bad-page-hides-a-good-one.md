# Small damage lost more than its own rows

An independent test found four ways, each on real processes with three boxes.

| how it showed | cause | fix |
|---|---|---|
| A box with one spoiled page began to fetch a peer's later segment, and the peer died with its disk. Nearly the whole partition was refused for good. Likewise, two boxes with different bad pages in different folds lost one page's accounts. | A read stopped at the first damaged page, though older segments had the rows. No merge combined them. | A read passes over a segment that fails, and goes on if others cover the same entries. If the pages that open have every row between them, a merge pieces a sound segment together. |
| A box came back after two rotations, and its only peer had one spoiled page. That log committed nothing for ten minutes. | The box also had an outdated segment, whose key the peer had erased. So their holes never became equal. | Segments that no read can reach beneath a damaged one do not count in that comparison. |
| The first sector of a segment's last copy gave an error. All its accounts were lost. | The page was written anew only if it read as garbage. | It is now written anew in either case. |
| A block with one spoiled page on every box, which its parity made up for, was gone after a start on full disks and a power cut. The vault never opened again. | The repair removed the file before it wrote the new one. | It goes through [the double-write buffer](../purging.md). |

The simulator met the last one as well, in one seed, when its schedule happened to shift. It found one more of the kind, in `a_shrink_waits_while_the_boxes_that_stay_mend_their_disks`: a peer's page was written over one whose read error had passed, where a power cut could tear it. A page that has the same bytes is now left alone.

A merge still removes a damaged file that has its output's name. It has sound inputs then, so that loses a page only if one of those turns out to be damaged in the same place. We did not show that.

**Cost.** While two damaged segments overlap and lack the same row, each merge of that partition is followed by a reading of both. A mended block is written twice.

**Test.** Those in `storage/tests/piecing.rs`.
