# A reopening chose between two histories by their terms

**How it showed.** An independent review restored five stand-ins and reopened them in the same era as before. After a lockout and a power cut, two came back as they were, and one from the abandoned history. That had drawn the higher term. The vault went back to it with no warning, and the locked account gave its key.
If the abandoned history had a later era, `reopen` warned and went on.

**Cause.** A chip accepted any copy that compared higher than its mark, though only within one history does that mean that the copy holds it. And no report showed a copy's history, so the tools could not tell a fork from a box that had missed a reopening.

**Fix.** A chip refuses a copy of its mark's era whose term is so far off that it must be of another opening. A box's report now says where each of its copies' last 16 eras ended. On stand-ins no order is drafted, signed or submitted while one box's copy goes around another's commit. No option overrides that: the custodians choose a history, and the other's boxes are stopped. Since an order names its boxes, no later one can bring its copy into a ballot.

We dropped a check of whole histories in the ballot. Boxes of 0.2.0 could not read it, and no box can know which history was given up.

**Cost.** A chip that has missed 262,144 elections of one era has no say in its reopening. An abandoned box with the lower history must now be stopped too.

**What is left.** Two openings of one era lie too near to tell once in 4,000. A box of 0.2.0 reports no eras. If only abandoned boxes answer, that is [the restored stand-in](restored-stand-in.md).

**Tests.** `chips_of_one_opening_of_an_era_accept_no_copy_of_another`, `no_order_is_drafted_for_two_histories_and_a_box_that_only_missed_eras_holds_up_none`, and the end of `no_order_goes_back_to_a_fork_of_a_later_era_unless_people_say_so`.
