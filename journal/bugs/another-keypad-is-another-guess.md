# A typo from another keypad was another guess

**How it showed.** An independent review typed a wrong PIN, and then the same PIN in Persian digits, or with a space at its end. To a folded record those are one password, yet each cost a guess on one `Account`, after `wrong` and after `unknown`.

**Cause.** Both clients knew a repeat by its unfolded text, since for a record of 0.1.0 the other text may be the right one.

**Fix.** They compare in the spelling of the record that the first try was made for. New passwords are compared folded.

**Test.** `a_typo_from_another_keypad_is_the_same_guess_only_where_it_is_the_same_password` in `crates/client/tests/virtual_time/pepper/spelling.rs`, its twin in TypeScript, and a case that all clients run.
