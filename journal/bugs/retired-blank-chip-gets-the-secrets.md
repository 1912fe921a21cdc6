# A retired chip that never joined got the secrets

**How it showed.** An operator emptied one box, cut it off, and let the retired chip call it. Once that was mended, the founder would still do it, if it had been kept out of every opening.
An independent review found this bug.

**Cause.** The box went by the charter as its disk showed it. And such a founder could not tell that time had passed.

**Fix.** A box welcomes a blank chip only while it serves, which after a start takes a fresh commit. Before the first opening nobody serves, and then only the founder does, until its chip accepts an order.
Afterwards log 0 must first commit [the chip's claim](stand-in-is-not-sealed.md), and takes none from a retired chip. So holding back a box's links does not help either.

No log opens under an order that begins log 0 unless the founder's chip has accepted it. Only log 0 amends the charter, so while that chip is in era 0, no chip has been retired. The chip remembers its era for good.

**Cost.** A blank chip cannot join a closed vault, nor at founding while seat 0 is down. If the founder's chip is lost before the first opening, the fleet must be founded again, on new chips. It holds no data by then. Not measured.

**Test.** `a_chip_that_was_retired_before_it_joined_gets_nothing_from_a_box_that_does_not_know`, `a_founder_that_was_kept_from_every_opening_gives_a_retired_chip_nothing`, and the end of `a_copy_opens_only_on_the_true_acceptances_of_a_majority`.

**Review.** An independent review found no way round the first half of the fix, by reading. A founding chip that is still blank counts as a lost box while the vault is closed, so the founding's page now says to wait for all before the first opening.
A second review read the founder's part, and found no fleet with data that needs seat 0. A box takes no request until every log, log 0 too, has committed in its era. A majority's marks are then past log 0's beginning,
and a TPM keeps an era's first entry below its floor, so no order could name that beginning anyway. An order that names any other position opens log 0 only from a real copy. A TPM holds its era itself, so losing the marks' file does not make a founder young.
The fleet test reopens without seat 0 just after the first opening. A stand-in founder [whose file is put back](restored-stand-in.md) is in era 0 again.
