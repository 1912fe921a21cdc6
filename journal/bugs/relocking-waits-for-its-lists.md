# After a rollback, lost pages can still keep a log's accounts waiting

**How it showed.** It is what [an earlier fix](lost-page-blocks-a-relocking.md) left. Tests of the requests show two cases, each after one log alone was rolled back past a lockout, a deletion or a wrong guess. Every account of that log is then refused, at no guess, until the pages return.

- A list of a lane's tombstones is on a page that no box can read.
- More than 1,024 of one lane's tombstones name accounts on such pages. With 1,024 the wait ends.

**Cause.** A list that cannot be read could name any account. And the tombstones that are left over go into one command and into every block, so their number is bounded.

**Still open.** Nothing was built. To serve in the first case could give an eleventh guess, so the vault refuses. For the second, the lane would have to keep the rest in its store, and every request would have to read them.

**Test.** `a_list_of_tombstones_that_no_box_can_read_holds_up_no_account_for_ever` and `nor_do_more_tombstones_on_lost_pages_than_a_lane_can_keep` are expected to fail.
