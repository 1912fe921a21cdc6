# A change of password could take twice its deadline

**How it showed.** With a deadline of 4 s, `change_password` took 7.1 s (an earlier measurement).
An independent review found this bug.

**Cause.** Its second try began a new deadline. So did a second stretch in any call, for a record of another cost.

**Fix.** A call has one deadline, which pauses while a password is stretched.

**Cost.** A change whose first half is slow has less time for its second, and may end as `unknown` where it used to succeed late.

**Test.** `neither_a_second_try_nor_a_second_stretch_gets_a_deadline_of_its_own` in `repeats.rs`.
