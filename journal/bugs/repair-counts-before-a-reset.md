# A repair heard `changed`, and the record kept its wrong pepper

**How it showed.** A record had a wrong pepper. One device repaired it while another, whose credentials were still wrong, reset its password. Both heard `changed`.
Afterwards the repair's password was `denied`, and only the wrong pepper gave the key: in 41 of 60 such races. An independent tester of the promises found it.

**Cause.** A reset that loses a race [may count as just before the winner](writes-that-lose-every-race.md), and is then never stored. That holds only if the winner could have followed it. The line compared their backup keys alone.
But no phone resets a record that has another pepper, and none lowers a record's cost.

**Fix.** Two resets stand for each other only if their records have the same key, pepper check and cost. A reset in line is judged by what its latest `finish` names, since a repeat may have new credentials, or a dearer cost.

**Cost.** Resets that differ in those take turns, as other writes do. No format changed.

**Test.** `resets_with_another_pepper_or_cost_do_not_stand_for_each_other` in `crates/kernel/src/calls/tests.rs`, and `a_reset_in_line_is_judged_by_the_key_that_its_latest_finish_names` in `requests/tests/turns.rs`.
In the tester's script all 60 repairs now hold.

**Review.** A second tester raced resets and repairs with two peppers and three costs. None of 883 stories broke, against 48 of 452 before the fix. But the slowest reset took 7.3 s where it took 3.3:
one that had been overwritten got a turn, which nobody took, once a reset of another cost had won. It now leaves the line then: `a_reset_that_was_overwritten_gets_no_turn_once_one_of_another_cost_has_won`.

**A later suspicion.** A line goes by the cost in a reset's last `finish`, and not by that of the record that it made. Were the phone to adopt a dearer fleet file between the two, a dearer rival could count as before a cheaper record.
That cannot happen. An `Account` keeps the file that it was made with, in both clients, and no other can send that id. The last `finish` is under a ticket for the reset's own record, so the dearer of file and record is the same cost again.
Only a phone that holds the key could name another, and it could as well write a cheap record. `a_new_cost_is_for_new_records_and_no_right_password_costs_a_guess_with_either_file` now resets across a new file.
