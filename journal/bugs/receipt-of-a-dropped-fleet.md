# A receipt was ignored once the app's file had dropped its fleet

**How it showed.** An independent tester left a reset in doubt in the old fleet. Another device moved the account, and the app's next release named only the new fleet. The old password then cost a guess, with no warning.

**Cause.** A receipt shows its owner only by a hash of fleet and name. Without the old fleet's id, it passes for another account's.

**Fix.** The store keeps a *mark* with each receipt: 8 bytes of a hash of the receipt and the account's name, with no fleet. It is in the file's name, or in the item's value. An account passes over a receipt that it cannot check only if that has another name's mark. It takes any other for a damaged one, and so refuses one try. That covers the receipts of 0.3.0 and before, which have no mark, and get one when their owner next makes a call.

| dropped | why |
|---|---|
| A note beside each receipt of the predecessor, for its heir | 0.3.0 did this. Only a phone that had run with the file that names both fleets left one, and TypeScript did not pass it on to a third fleet. The notes are gone from the code, and those on disk are ignored. |
| The fleet file lists its ancestors' ids | It is exact, but the file that the founders wrote lacks the list, and that is the one that an app ships. An operator's slip would bring the bug back unseen. |
| Ask the fleet whether the record came by a move | It would spare every account that never moved. But a box says `arrived` only to a caller that names the predecessor, so it needs a new question and a format. |
| The mark in a sixth version of the receipt's text | 0.3.0 would pass over such a file in a shared folder, and spend the guess. It reads a marked file, and only no longer gives that write's own result to `resume`. |
| Take every stranger's receipt for a damaged one | Each write in a shared folder would have all other accounts refused once. |

**Cost.** We first dropped the mark because the tool keeps one folder for all fleets. So now an unsettled receipt in one fleet refuses one try of the same name in every other. So does another account's receipt with no mark. Neither costs a guess, and that is better than to spend one. Such a receipt stays, as a damaged one does. A tab of 0.3.0 takes a marked item of another account for damaged.

**Test.** `a_receipt_guards_the_password_though_no_file_has_named_both_fleets`, `a_receipt_of_an_unknown_fleet_refuses_one_try_unless_it_is_another_names`, their twins in TypeScript, and the cases `a_receipt_of_the_old_fleet_guards_…` and `another_names_receipt_in_the_same_place_refuses_nothing`, which all clients run.
