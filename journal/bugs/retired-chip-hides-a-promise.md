# A retired chip that still ran could keep the vault closed

**How it showed.** In the simulator at `1b102690`: seed 182 of the resizings, from three boxes. Three ballots in a row failed, since too few of their chips had a say. Nothing was lost.

**Cause.** A box keeps one stance for each seat, that of the latest step. A new box with an empty disk linked with a retired chip, which it could not know for one, and passed its frames on.
That chip was willing for a later era, and so hid the promise of the seat's true chip. Every ballot left that seat out. Of the other two seats, one was changing hands.

**Fix.** A later chip's stance comes before any of an earlier one. The seed then reopens with one ballot.
Our first guess was that the new box should draft last. That did not help, since the others were misled too. Ignoring the chips that a box's own ledger has retired also mends the seed, but does nothing for a box whose disk is empty.

**What remains.** A box that hears only the retired chip can still draft a ballot that fails, when it is its turn.

**Test.** `a_retired_chip_that_still_runs_does_not_hide_the_promise_of_its_successor`.
