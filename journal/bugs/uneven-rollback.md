# After a rollback of some logs, accounts answered no try

**How it showed.** Log 0 was put back by some seconds, and the others were not. Accounts whose password had been changed in that time gave their key to neither password.
Accounts that nobody had touched got no answer either, except through their home log.
An independent review found this bug.

**Cause.** Two things in a lane point into an account's home log, and both outlived what they pointed at. A fence declined every try on the record that home had gone back to.
A horizon named an index beyond home's new end, and right tries waited for it. That horizon also passed for having heard of new tallies, so `guesses_left` could be too high.

**Fix.** Refusing such orders could close the vault for good, so [the logs make up the difference](../../docs/proofs.md#after-a-rollback).

- A horizon is a term and an index, so the first entry of the new era passes it.
- Every request tells home of a fence that is ahead of it. Home then skips to that version and keeps its record, or deletes the account again if the fence is of a lockout or deletion.
  That comes before an enrollment too, which would otherwise store a key that no lane gives back.
- A box takes no request until it has applied an entry of the present era in every log.

**Cost.** Every request looks up five fences, and a box that lags behind a change proposes one small command more. Not measured. The table of last tallies takes 32 bytes a slot instead of 24, about 5 MB more in all.
The formats of the disk and the links rose to 2, and older saved tables are not used. A lockout that is done again is charged to the budget for deletions.

**Test.** Those in `requests/tests/rollback.rs`, which replace one that demanded the old limit. The model of changes starts from such a fence too. Some seeds of the simulator end with a rollback of one log.
The planted bugs are `fence-outlives-its-cause` and `horizon-outlives-its-era`.

**Review.** An independent review read whether a box that lags can get a live account deleted, or an old record compared after a change, and ran the models. It found no flaw.
