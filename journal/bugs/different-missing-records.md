# Boxes that each lacked another record mended none

**How it showed.** Each of three boxes of release 0.1.0 had another 4 KiB of one record file spoiled. After the upgrade `fleet status` said that records were on no box. Emptying the disks in turn then lost keys. An independent review found this bug.

**Cause.** A partition was fetched whole, and only if it lacked nothing. One old segment that lacked records also replaced another. And a mark that came in a block showed as no gap until its table happened to be cut.

**Fix.** Kernels whose [holes differ](../wholeness.md) ask each other for the very records, and fold them in. A record is taken only from a ledger of the same term, and only if the head names its version. That needs no commit, so it works before the vault serves.
An old segment that lacks records gives way only to a whole one, or to this box's own merge of it. A table with a mark is cut at once.

Fetching the peer's segment and merging the two was dropped: two such files often have one name.

**Limit.** A box that missed a reopening still does not believe its own older copy, which a rollback may have undone. It keeps the file.

**Cost.** None for a fleet with no missing record.

**Test.** `a_peers_record_is_folded_in_with_no_new_entry_unless_it_is_another_version`. The exchange between boxes was checked only by the review's script: `boxes_that_each_lack_another_record_of_that_release_mend_each_other` passes without it.
