# A new process can spend a guess that the old one would have saved

The reset and the typo are mended. The change cannot be, as the last section shows.
Since [the bookmark](../one-bookmark.md), no change leaves without a saved receipt, so the third case needs one that was lost.

**How it showed.** An independent review wrote three tests, each with a call that ends as `unknown` and then a restart.

1. A reset has taken effect, and the new process tries the old password. It is counted.
2. A gateway holds a typo back, `status` shows no loss, and the person makes the same typo again. Both are counted.
3. A change has taken effect, and the new process repeats it without its receipt, as `change-password` does without `--after`. The old password is counted.

None breaks a promise: a try is one typed password, and each count is of a wrong password that was typed anew. But the same `Account` would have spared the guess, and with one left it is the key.

**Cause.** A process knows only what a receipt tells it. That had no reset, since no box could be asked about one. It has no `x`, which makes a retyped password the same try.

**Fix.** A box answers a recall for a reset's id, and a reset has an entry in the receipt, as a change has. `resume` gives its result, and no proof goes to a later version until the reset has been recalled.
That replaces a blind warning, which also came when another device had written. `reset-password` and `repair` take `--after`.

**Cost.** A new purpose of an `open`, and a new kind of entry. A repeated reset waits for one more commit, and so may a try while a reset is in doubt. It was not measured.

**Test.** `a_new_process_does_not_try_the_password_that_a_reset_in_doubt_has_replaced` and the next in `crates/client/tests/virtual_time/repeats.rs`, a case that all clients run, and both clients' random stories, which now leave resets in doubt across restarts.
In TypeScript a second run of them resets to new passwords; without the fix its story 1 costs a guess.

## The typo

[One anchor](../one-anchor.md) has since replaced the memos of this section, and mended most of its open cases.

**Fix.** Before a try leaves, the library stores a [*memo*](../../docs/protocol.md#memos) beside the receipts. It splits `x` into a random part, which it stores, and the rest, which it seals with the share so that only a box can read them. A later process sends its tries with those memos. From format 6 on, the lane finds out whether the password is the same, at the very point where it would compare. If it is, the try goes on as a retry of the earlier one.

**Why that gives no free test.** The stored part is random, and the phone never has the earlier share again, so it cannot recall that. The new try has its own random share, by which every free answer goes. Sameness shows only after the commit, and only where any other wrong password would have been counted. Two shares whose difference is a known multiple of `G` commit to one password, so one id still stands for one password.

| dropped | why |
|---|---|
| Storing `x`, or a hash of the typing | Either tests passwords offline. |
| `x` from a stored seed | A thief recalls the share of each word for free, and finds the typo. |
| The same with a second, random id | A box would have to keep both ids of every tally, or else know before the commit that a share is counted. |
| Comparing memos before the commit | A host could see the outcome, and drop the attempt. |
| Refusing once if the last try was counted | It only warns, and refuses the right password too. |

**Cost.** With a place for receipts, each try first writes and syncs 649 bytes. That was not measured on a phone. A try with memos is up to 2 kB longer, and costs its box two more multiplications for each. Whoever has the fleet's secrets and the pepper can test passwords against a memo, as he can against any recorded call.

The typo still costs two guesses in format 5, with no such place or a full one, once three later tries have gone unanswered too, or after a key has removed the memo. So it does after a move, since the successor cannot open a memo: `an_unseen_typo_costs_no_second_guess_after_another_devices_move` is expected to fail.

**Built for a move, and reverted:** `ec8ee714`, "Try sending the old fleet's memos to its successor". Memos were kept by name alone, and that test still ended with 8 guesses. The successor cannot unseal them, and its salt and pepper make another share of the same password.

| on paper | |
|---|---|
| The old fleet says whether the password is a memo's | Its count has stopped, so whoever has the phone could test passwords against the memo without end. |
| The successor takes the phone's word that a memo's try was counted | Each guess that moved could be made again with another password. |
| Each try in the old fleet also stores a memo for the new one | This looks sound, if a match gets no verdict there and the phone recalls the old try instead. But every such try would stretch twice and need both fleets, and the lanes would need a new answer. It is not built. |

An independent tester found two more ways. Both are open, and no fix was built for either.

- *A TypeScript `Account` reads the memos only as it is made,* so a tab that was already open pays again. Rust reads them before each try, and a file's lock keeps it from those of tries that are under way. A browser's storage has no such lock, so reading alone would let one tab take and remove the memo of another's live try. The test "known issue: a tab that was open before another's typo got no answer sends no memo" shows it.
- *A try whose first `finish` lost a race with a write has a memo only for the record that is gone.* It gets none for the next, since it may have been counted on the first, whose verdict may differ. A recall after each lost race would settle that, at one more commit. `a_typo_that_lost_a_race_and_then_got_no_answer_is_one_guess_after_a_restart` is expected to fail.

**Review.** An independent test found two flaws. A key dropped the memos, so a typo that was counted under one cost again. And a try that is counted under a memo's id is `unseen` by its own, so its repeat was made anew after another device's write. Memos now stay in memory, and such a repeat [ends `unknown`](retyped-try-is-said-to-be-free.md).

A later tester killed the tool between its answer and its output, by when the memo had gone. It now stays until `acknowledge` or the next call, as a receipt does. The case is `a_typo_whose_verdict_was_never_acknowledged_is_one_guess_after_a_restart`.

A review asked whether `Memos::clear` forgets too much when its one memo is of a try in doubt. By reading, that happens only when the record has been replaced or is gone, and a memo is good for one version.

The first test also found that an `Account` read the memos only once, and so missed that of a cancelled try whose `Account` was dropped a moment later. Rust now reads them before each try. A cancelled try's memo stays locked until its own `Account` is dropped or makes another call.

**Test.** `a_typo_that_is_held_back_and_typed_again_in_a_new_process_is_one_guess`, the kernel's `calls/tests/rollback/memos.rs`, and the case `a_typo_that_got_no_answer_is_one_guess_after_a_restart`. [Other tests](../one-anchor.md#what-is-left) now show what is left.

## The review of the reset

An independent review found three flaws in the reset's fix, and mended each, with a test that failed before.

- *News of a reset dropped a later change that was still in doubt,* since a reset may be sent once more under the version that it made. The change then arrived, and the old password cost a guess.
  Test: `hearing_of_a_reset_leaves_a_change_of_the_version_that_it_made_in_doubt`, and its twin in TypeScript.
- *A new reset could hear an old one's `changed`.* The app had been told that the first went through, another device changed the password, and the person reset it to the same one again. Nothing was written, and that password cost a guess.
  Such a request now ends once as `unknown`, for an earlier change, and is then new. TypeScript's story 410 had shown this, and its kind of story is back. Test: `a_reset_that_the_app_has_heard_of_does_not_answer_for_a_later_one`, and its twin.
- *Admission counted a reset's recall among the token's opens,* and not among its recalls. Test: the host's `ten_tries_that_each_follow_a_recall_and_a_status_are_not_hostile`.

After that, 8,000 stories passed in Rust, and 900 of each kind in TypeScript. By reading, a recall tells a token's holder only the version, unless he has the reset's random id.

The second mend changed one expectation in `the_password_that_a_reset_in_doubt_may_have_replaced_is_not_tried_before_the_app_is_warned`: the repeat hears that the earlier change went through, where it heard `changed`.
Someone who did not write it tried to keep `changed`, by making the repeat a new reset at once. TypeScript's stories then failed, since one reset took effect twice. So the change stands, and that test now also demands that nothing is written again.

## Why the change cannot be spared without its receipt

A process with no receipt has only the old password A and the new one B. So anyone with a token can send what it sends. Take three accounts, each of which has just had one write whose phone heard no answer.

| the last write left | a change from A to B must |
|---|---|
| A, since it only replaced the key | go through, by promises 2 and 5 |
| B | cost nothing: that is the wish |
| some other password | cost a guess, or pairs could be tested without end |

Then a change that costs a guess shows that neither A nor B is right. Ten guesses rule out eleven passwords, which breaks promise 1. That holds for any protocol, even one that keeps the old verifier, and checks after the commit that A was the last password.

A refusal does not get round it. Before a verdict the three accounts look alike, so an `open` that says "changed lately" refuses the first as well, with a majority up. The next call then meets the same table. To say that the *password* has changed is itself a verdict on A that nobody counts.

So the libraries send no change until its receipt is saved, and the command line prints it too. `a_change_that_a_new_process_repeats_without_its_receipt_costs_no_guess` is expected to fail.
