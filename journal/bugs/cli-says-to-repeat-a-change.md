# The command line said to repeat a change, and that cost a guess

**How it showed.** `change-password` ended as `unknown` and said "try again later". The change had taken effect, so the second run had the old password counted wrong.
With one guess left that erased the key. An app that was restarted had no safe way on either.
An independent review found this bug.

**Cause.** The advice was written for `refused`. And all that was known of a try in doubt died with the process.

**Fix.** Before a change leaves, the library hands out a *receipt*: the share and the version of each writing try that is not settled. `resume` recalls them, with no password.
If a write is still open, the new `Account` may make it again, and sends no proof to a later version until it knows whether the first write made that version.
The command line prints the receipt and takes it as `--after`. No `unknown` says to try again.

The version alone could not tell this phone's write from another device's. Deriving `x` from the password and a stored number would have made a recall an uncounted guess for whoever read that number.

**Cost.** Apps must store the receipt. One that does not is as it was. [Three things](a-new-process-forgets.md) are still lost with the process.

**Test.** `a_receipt_tells_a_new_process_what_became_of_a_write` and the three after it in `repeats.rs`, and `an_erasure_whose_answer_is_lost_gives_a_receipt_and_no_advice_to_try_again` on a fleet.

**Review.** An independent review found a flaw in this fix, in both clients. `not_yet` says that the old password holds. If another device then changed it, or a reset of this one's arrived, the repeat
that we advise was counted as wrong. Now the first try after the version has passed a `not_yet` sends no proof. It recalls every entry, so that the phone's own new key is not taken for a stranger's write, and is `refused`.
That costs one refusal even if the password has stayed. The tests are `a_write_that_is_made_again_after_a_restart_is_refused_once_if_another_has_got_there_first` and the next, and their twins in TypeScript.
The command line also implied that `status` settles a typo, which it does not, and no longer says so.
