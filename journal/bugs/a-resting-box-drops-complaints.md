# A resting box dropped other boxes' complaints

**How it showed.** By reading. A box that [rested from bypasses](copies-feed-a-shortage.md) passed no complaint on, and each repeat went to the same box. So one late tick at a hub could leave a cut to the reports, which take 1.6 s. A site that had spent its allowance of copies did that for 270 s.

**Fix.** A box that is short of CPU still drops them, since the copies would come its way. But a repeat, 100 ms later, goes by another box of that site. One that has only spent its own allowance complains and passes complaints on.

**Cost.** Such a box may carry others' copies, which their own allowances bound.

**Tests.** `a_complaint_goes_round_a_box_that_is_short_of_time_and_so_do_the_copies` and `a_box_that_has_spent_its_own_copies_still_complains_and_passes_complaints_on`.
