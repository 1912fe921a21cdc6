# A receipt was ignored once the app's file had dropped its fleet

It is mended for a phone that has run with the file that names both fleets. It is open for one that skips that file.

**How it showed.** An independent tester left a reset in doubt in the old fleet. Another device moved the account, and the app's next release named only the new fleet. The old password then cost a guess, with no warning.

**Cause.** A receipt shows its owner only by a hash of fleet and name. Without the old fleet's id, it passes for another account's.

**Fix.** An account whose file names both fleets leaves an empty note beside each receipt of the old one that it saves or reads. The note's name is a hash of the receipt, the *new* fleet and the account. An account that finds its note beside a receipt that it cannot check takes that for a damaged one, and so refuses one try. The note goes with its receipt, and release 0.2.0 ignores it.

| dropped | why |
|---|---|
| Take every stranger's receipt for a damaged one | Each write in a shared folder would have all other accounts refused once. |
| Mark each receipt with a hash of the name alone | This would cover the phone that skips the file too. But the tool keeps one folder for all fleets, so a write in one would have the same name refused in every other. |

**Cost.** One empty file or item for each receipt of the old fleet, and one more lookup for each stranger's receipt. Once the fleet is dropped, such a receipt stays, as a damaged one does.

**What is left.** If the phone goes from the old fleet's own file straight to the new one's, or only 0.2.0 has run in between, nothing on it shows that the fleets are related. The new fleet's file would have to go on naming the old one's id.

**Test.** `a_receipt_guards_the_password_after_the_file_has_dropped_its_fleet`, and the case `a_receipt_of_the_old_fleet_guards_the_password_when_the_file_names_only_the_successor`, which all clients run. `a_receipt_guards_the_password_though_no_file_has_named_both_fleets` is expected to fail.

An independent tester also saw that in TypeScript an inherited receipt is not passed on to a third fleet, if the app asked only for the status and never acknowledged it.
