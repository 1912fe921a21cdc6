# An order that came late stranded boxes

**How it showed.** The vault came back by itself while custodians signed a reopening. A box that was still cut off accepted it, left the era, and never served again.
The cure, `reopen --stranded`, needed the private keys on one machine, and under traffic its orders were out of date before they arrived.
An independent review found this bug.

**Cause.** A chip made its promise without knowing whether the order could carry.

**Fix.** As in Raft's pre-vote, a box first asks its chip whether it would accept, says so to its peers, and accepts only once a majority have lately said the same (`vault/canvass.rs`).
The chip's checks at acceptance, and the opener's, are unchanged, so this only removes acceptances. Retired custodians can no longer move one box through eras. `order submit` also hands out no order that a report has gone past.

No exchange of messages can make all accept or none, so a log that grows within that one round trip can still strand boxes. So can an order for a copy that nobody has, which draws a warning.
The way back is a new chip, whose order does not lapse under traffic. `order propose reopen --stranded` brings many back at once, if the logs stand still.

**Cost.** A reopening takes one more round trip between sites, and each box that accepts must have links to a majority. Links are now version 2. Not measured.

**Test.** `a_chip_promises_only_while_a_majority_are_willing`, `an_order_that_comes_late_strands_no_box_that_was_cut_off`, and the tests of each way back beside it.

**Review.** An independent review read the pre-vote for detours, rival orders and lost frames, and found no flaw: `Willing` goes round cut links, is repeated, and the chip checks again as it accepts.
But no fleet in a test now has a minority accept, so two tests no longer reached the opener's count of acceptances. `a_copy_opens_only_on_the_true_acceptances_of_a_majority` does, and the test of a stale minority now checks why each restored chip refused.
