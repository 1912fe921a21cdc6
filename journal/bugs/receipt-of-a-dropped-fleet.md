# A receipt was ignored once the app's file had dropped its fleet

**How it showed.** An independent tester left a reset in doubt in the old fleet. Another device moved the account, and the app's next release named only the new fleet. The old password then cost a guess, with no warning.

**Cause.** A receipt shows its owner only by a hash of fleet and name. Without the old fleet's id, it passes for another account's.

**Fix.** The store keeps a *mark* with each receipt: 8 bytes of a hash of the receipt and the account's name, with no fleet. It is in the file's name, or in the item's value. A whole receipt that an account cannot check is *foreign*, unless it has another name's mark. Those of 0.3.0 and before have no mark, and get one when their owner next makes a call.

With a foreign receipt in its store, an account asks the fleet for its `origin` before a try or a reset. That is a status which says `arrived` if the name has come from any fleet. The receipt then counts as a damaged one, and refuses one try. If the record was enrolled here, the account notes that the receipt is not its own, and never asks again. The question changes nothing in a box and involves no peer, so it needs no format.

| dropped | why |
|---|---|
| A note beside each receipt of the predecessor, for its heir | 0.3.0 did this. Only a phone that had run with the file that names both fleets left one, and TypeScript did not pass it on to a third fleet. The notes are gone from the code, and those on disk are ignored. |
| The fleet file lists its ancestors' ids | It is exact, but the file that the founders wrote lacks the list, and that is the one that an app ships. An operator's slip would bring the bug back unseen. |
| Take every foreign receipt for a damaged one, and ask nothing | We built this first, in "Keep a receipt through a skipped release and a crash, and refuse once". We thought foreign receipts rare. But the tool keeps one folder for all fleets, and within minutes a test's fresh account was refused for what earlier runs had left there. |
| The question, and no marks | An account that has moved would be refused once for each write of any other in a shared folder. |
| The mark in a sixth version of the receipt's text | 0.3.0 would pass over such a file in a shared folder, and spend the guess. It reads a marked file, and only no longer gives that write's own result to `resume`. |

**Cost.** One more round trip and commit, until the first answer. A box of 0.3.0 does not know the question, so there a foreign receipt always counts. An account that has moved is also refused once for a foreign receipt that is not its own: one with no mark, or of the same name in an unrelated fleet. Neither costs a guess. A foreign receipt stays, as a damaged one does, and `receipt` does not show it before a call. A tab of 0.3.0 takes a marked item of another account for damaged.

**Test.** `a_receipt_guards_the_password_though_no_file_has_named_both_fleets`, `a_receipt_of_an_unknown_fleet_refuses_one_try_only_if_the_account_may_have_come_from_there`, their twins in TypeScript, and the cases `a_receipt_of_the_old_fleet_guards_…` and `a_receipt_of_the_same_name_…_refuses_nothing`, which all clients run.
