# A stranger's record in the successor gave an erased name ten new guesses

**How it showed.** In an independent review, a name had a wrong guess and was erased in the old fleet. A stranger enrolled it in the new one, let the owner's app see that, and erased his record. The owner then enrolled with ten guesses. So one password could get nineteen verdicts.

**Cause.** Both libraries took a record in the new fleet for good, though no count had arrived, and so skipped the name's move.

**Fix.** Such a record is used for one call. An enrollment that meets it is `exists`, and is not sent.

**Cost.** Someone who enrolled through the new fleet's own file waits one more round trip in an app that names both.

**Test.** `an_account_is_served_by_whichever_fleet_has_it_and_keeps_its_count`, and the case `a_strangers_record_that_comes_and_goes_in_the_successor_resets_no_count`.
