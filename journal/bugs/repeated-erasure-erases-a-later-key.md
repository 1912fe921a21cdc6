# A repeated erasure erased a later key

**How it showed.** In an independent review, a record in the new fleet was erased, and the reply was lost. An older app enrolled a new key in the old fleet, with the same password. The first app repeated its erasure and heard `maybe_changed`. One more repeat erased the new key.
A repeated `replace_key` or change of password overwrote such a record too. And with the fleets the other way round, the repeat or `resume` said `erased` while a key was in force.

**Cause.** The fleet that knew the try was asked only in some cases. In the others the call was made anew. `resume` asked only the receipt's fleet.

**Fix.** [One rule](../two-fleets-one-history.md) for every request, in both libraries.

**Cost.** One more round trip for `resume`, and for calls while an erasure is in doubt in the old fleet.

**Test.** `a_repeated_erasure_spares_a_later_key_in_the_old_fleet`, and `clients/cases/histories.py`.
