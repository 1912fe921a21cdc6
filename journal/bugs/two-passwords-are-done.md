# Two devices set a password at once, and both heard `done`

**How it showed.** [An independent trial](../trial-of-backup.md) raced two changes. The loser's password was said to be set, and then cost a guess.

**Cause.** There were two. The box may answer `changed` to a reset that lost a race and was never stored. `Backup` noticed that by a recall, but only dropped the reminder's check. And a reset that met a later record took the next ticket, and replaced that one too, so the winner's `done` was false a moment later.

**Fix.** A `Backup`'s reset leaves only for the version that its call has seen. So of calls that begin from one record, one is stored. `done` now needs the recall. If that shows another's record, the call gives `overtaken_password`. If it gets no answer, the call is `failed`, and the password stays unfinished.

Only to report the recall would mend the first cause. Then the device that was stored first would hear `done`, and the other, whose password is in force, would not.

**What is left.** A change that begins after another has ended replaces it, as it should. So does the one repeat after this device's own unfinished write. An `Account`'s resets race as before.

**Tests.** The cases `a_change_that_another_has_overtaken_is_not_done`, which both libraries failed, and `of_two_changes_that_race_only_the_one_in_force_is_done`. That replaces one which demanded `done` of both.
