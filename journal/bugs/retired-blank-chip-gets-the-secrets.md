# A retired chip that never joined got the secrets

**How it showed.** An operator emptied one box, cut it off, and let the retired chip call it.

**Cause.** The box went by the charter as its disk showed it.

**Fix.** A box welcomes a blank chip only while it serves, which after a start takes a fresh commit. Before the first opening nobody serves, and then only the founder does.

**What is left.** **This is still open** for a founder that was kept out of every opening, which cannot tell that time has passed. A first opening that needs the founder's acceptance would close it, and was not built.
A host that begins to hold back a box's links before the retirement can also use it afterwards, as it could have before.

**Cost.** A blank chip cannot join a closed vault, nor at founding while seat 0 is down. Not measured.

**Test.** `a_chip_that_was_retired_before_it_joined_gets_nothing_from_a_box_that_does_not_know`. `a_founder_that_was_kept_from_every_opening_gives_a_retired_chip_nothing` is expected to fail.

**Review.** An independent review found no way round the fix, by reading. A founding chip that is still blank counts as a lost box while the vault is closed, so the founding's page now says to wait for all before the first opening.
