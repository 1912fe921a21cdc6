# A known typo cost a second guess after a move

**How it showed.** In an independent review an app heard `wrong`, moved the account to a new fleet, and was given the same typo again. Both libraries spent another guess on it.

**Cause.** Known typos stayed with the old fleet's session. The moved record counted as a new one, though its password is the same.

**Fix.** An account that parks a copy remembers which version it copied, and which version the copy got. A typo on the first is known on the second. The new fleet never saw that try, so the library asks it only for the count and the version. This holds even if the move was cut off, and a later call finished it.

Another device's move ends the memory, as any write of another device does. We dropped a guess from the versions alone: on boxes of 0.2.0, an erasure and a new enrollment look the same, and a right password would be called wrong. Nor is a typo carried from a record of 0.1.0, since the copy accepts more spellings.

**Cost.** A move after a typo makes one more call, or two if an earlier copy was there.

**Test.** `a_known_typo_costs_no_second_guess_after_a_move`, and `clients/cases/histories.py`.
