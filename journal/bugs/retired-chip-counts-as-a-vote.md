# `fleet status` counted a retired chip's vote

**How it showed.** One box of five was out of reach while its seat got a new chip, and then came back. It showed `has its vote` for good. When two others restarted, only a reopening could help,
but `fleet status` said to mend the network. An independent tester of the operator's tools found it.

**Cause.** A retired chip has no links, so it never hears of its retirement. The status took each box's word for its own vote, where a draft asks the latest amendments that any box knows.

**Fix.** The status asks those too. Such a box shows as `its chip is retired`, is not ready, and counts as having no vote.

**Cost.** If the seat's new chip runs at another address, the status counts one vote too few until it is given that address. The box's line says so.

**Test.** `status_counts_no_vote_for_a_chip_that_never_heard_of_its_retirement`.
