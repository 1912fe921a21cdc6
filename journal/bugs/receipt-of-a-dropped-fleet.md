# A receipt is ignored once the app's file has dropped its fleet

**Open.**

**How it shows.** An independent tester left a reset in doubt in the old fleet. Another device moved the account, and the app's next release named only the new fleet. The old password then cost a guess, with no warning.

**Cause.** A receipt shows its owner only by a hash of fleet and name. Without the old fleet's id, it passes for another account's.

**Options.** None has been built.

| on paper | |
|---|---|
| Take every stranger's receipt for a damaged one | Each write in a shared folder would have all other accounts refused once. |
| Mark each receipt with a hash of the name alone | This would do for new receipts. Release 0.2.0 must still read them, so it takes one more kind of file or item in each store. |

**Test.** `a_receipt_guards_the_password_after_the_file_has_dropped_its_fleet` is expected to fail.
