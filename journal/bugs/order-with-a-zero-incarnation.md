# An order that read normally aborted boxes

**How it showed.** A reopening that named the incarnation 0 read like a sound one. Every box that opened it aborted.
An independent review found this bug.

**Cause.** Raft takes the id 0 for nobody. More widely, several signed fields were in no word that a custodian reads: the incarnations but for their seats, the lower half of each copy's term,
the era's proof, the roster, the signatures of successions, and a charter's `block_facts`.

**Fix.** The kernel refuses an incarnation that no start can have. Nobody can check the other fields by reading them, so `order sign` checks them against the boxes' reports in the file, and warns of any that
those do not bear out, and of a succession that the boxes would pass over. The words name a roster's amendment, and an unusual `block_facts`.

**Cost.** None beyond that of [the reports in the file](reopening-ignores-survivors.md).

**Test.** `no_field_of_a_charter_or_a_reopening_can_change_and_leave_its_words_alone` edits every field in turn.

**Since.** Boxes now take their voters from each other's frames, and the kernel's refusal has gone. `an_order_that_names_the_incarnation_0_stops_no_box` gives real boxes such an order.
