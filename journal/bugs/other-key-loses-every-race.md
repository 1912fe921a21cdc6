# A reset with another key could lose every race

**How it showed.** In the older audit's `rough.py`, with seed 7005, a reset from the slow site ended `unknown` after 10 s, while three other resets of its account heard `changed`.
A developer found it, while rerunning that audit after another fix.
Its key was not the account's, so it should have heard `invalid`. No answer was wrong.

**Cause.** A reset whose key does not fit its ticket's record takes no place in [line](writes-that-lose-every-race.md), and cannot count as just before another.
It heard `invalid` only if that record was still in force, with no change under way, after a barrier. Otherwise it waited for the change and heard `again`, since the next record might hold its key.
By the time that its phone had opened anew, the next rival had begun. The audit records calls and not their messages, so these rounds are inferred from the code and the times.

**Fix.** If the ticket's record has been replaced, the box reads the one that is in force after the barrier. If that holds another key too, the answer is `invalid`. If it holds this key, the answer is `again`, as before.
The reset is not done at that moment, and every copy names a version that is gone. So a client may believe that answer as it did, and none has changed.

**Cost.** Such a reset has the box read one record. It still waits for a change that is under way. No format has changed.

**Test.** `a_reset_with_another_key_is_refused_though_a_rival_has_replaced_its_record`, in the kernel's `calls/tests/rollback/resets.rs`, failed without the fix.
The test beside it failed when the box did not compare the keys. The stories of `races.rs` judge the new answer too.

**Runs.** `rough.py` ran twice with the fix, with seeds 7005 and 7301, and passed both times. In the first, that reset heard `invalid` after 2.3 s.
They had 15 boxes on 9 cores, at a load of 45 to 70 for the machine's 32. The run that failed was at a load of about 85, and a seed does not fix who wins a race.
