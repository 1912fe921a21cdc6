# The command line said to repeat a change, and that cost a guess

**How it showed.** `change-password` ended as `unknown` and said "try again later". The change had taken effect, so the second run had the old password counted wrong.
With one guess left that erased the key. An app that was restarted had no safe way on either.

**Cause.** The advice was written for `refused`. And all that was known of a try in doubt died with the process.

**Fix.** Before a change leaves, the library hands out a *receipt*: the share and the version of each writing try that is not settled. `resume` recalls them, with no password.
If a write is still open, the new `Account` may make it again, and sends no proof to a later version until it knows whether the first write made that version.
The command line prints the receipt and takes it as `--after`. No `unknown` says to try again.

The version alone could not tell this phone's write from another device's. Deriving `x` from the password and a stored number would have made a recall an uncounted guess for whoever read that number.

**Cost.** Apps must store the receipt. One that does not is as it was. A typo in a change that a gateway holds back, typed again in a new process, can still be counted twice, since `x` is never stored.

**Test.** `a_receipt_tells_a_new_process_what_became_of_a_write` and the three after it in `repeats.rs`, and `an_erasure_whose_answer_is_lost_gives_a_receipt_and_no_advice_to_try_again` on a fleet.
