# One lapsed turn jammed an account's line

**How it showed.** An independent review had two devices keep changing an account's password, and two its key, on a healthy fleet. A fifth gave up one write. From then on every turn lapsed, and calls ended `unknown` or `refused`: 44 of 205 on eight accounts. No guess or key was lost.

**Cause.** A change of password that finds another key goes on under a fresh share, and so a new id. Its old id stayed in line if a lapse had given it the ticket. That id then got a turn, which lapsed too.

**Fix.** A place remembers the version of the last ticket that it has earned, by its turn or by another's lapse. It gets no turn until a `finish` answers that ticket. An older `finish` is answered at once, with a ticket that has no turn, so a phone that missed its own comes back to its old place.

The first attempt let any copy of a `finish` revive a place, and up to 4 calls a run still failed. A trace showed copies that came as much as 2.8 s after their phone had been answered. They also put back an id that had used its turn, and so began jams with no fault at all.

**Cost.** A phone that misses its ticket for a whole turn answers one more share.

**Test.** `places_that_are_left_behind_when_a_turn_lapses_get_no_turns` and `a_late_copy_of_a_finish_that_has_had_its_turn_gets_a_ticket_but_no_second_turn` in the kernel's `requests/tests/turns.rs`, and the model in `crates/check/tests/rivals/turns.rs`.
