# A shrink removed every box that had the records

**How it showed.** Nine boxes were to become three. Those three were paused for a minute, or lost their disks in a power cut. The order was "carried out", and 40 keys of 50 were gone. An independent review found this bug.

**Cause.** A box voted while it lacked segments, after a long absence and after a reopening. A step asked only for a majority of votes.

**Fix.** Such a box [abstains](../wholeness.md), and the kernel gives up no seat or chip unless a majority of what remains has said that it is whole.

**Cost.** A bare majority no longer serves while some of it rebuilds. The test that demanded that now demands the opposite, and then the same answers: `a_bare_majority_commits_nothing_until_its_boxes_have_rebuilt_and_then_serves`.

**Test.** That one, `no_seat_or_chip_is_ordered_away_on_the_strength_of_boxes_that_rebuild`, `a_shrink_waits_while_the_boxes_that_stay_mend_their_disks` and `a_majority_holds_every_record_through_damage_rotations_and_changes_of_seats`.
