# A retirement that was submitted to a few boxes closed the vault

**How it showed.** Two boxes of five were upgraded, and `order submit` was given only their addresses, or could not reach the others. It retired the old release, and the other three stopped.
An independent tester of the operator's tools found it.

**Cause.** [The check](early-retirement-closes-the-vault.md) looked for boxes that said they were behind, so silence passed for an upgrade. It also took seats and releases from two rounds of reports.

**Fix.** One round of reports must show a seated majority on the releases that stay, or every seat on them.

**Cost.** A retirement needs the admin ports of a majority.

**Test.** `a_retirement_halfway_through_an_upgrade_does_not_close_the_vault`.

**Review.** A second tester found that a box which was cut off, or whose disk was full, still counted, since it keeps its seat. The retirement then stopped the vault, and so did a `new-chip` order for a running seat.
Both checks now count only boxes that are ready: `a_box_that_has_its_seat_and_is_not_ready_makes_no_serving_majority`.
