# A new process can spend a guess that the old one would have saved

The reset is mended. The change cannot be made free, but the app could be warned. The typo would need another protocol. Both are listed as open bugs.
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
`a_typo_that_is_held_back_and_typed_again_in_a_new_process_is_one_guess` and `a_change_that_a_new_process_repeats_without_its_receipt_costs_no_guess` show 2 and 3, and are expected to fail.

## Why this protocol cannot spare the typo

The claim is that no client, whatever it stores, can do all of these with the boxes as they are: charge the same typo once, give the key for the right password, and keep its storage useless for testing what was typed.

1. *The first try cannot be voided.* The gateway that holds it also carries the new process's first packet, and can deliver the try just before. So take it as counted, under its share `X`.
2. *The client alone decides whether the second is counted.* A box never compares `X` again, and compares any other share, counting it if it is wrong. It cannot link two shares, since each hides its password.
   So the new process must send no new share for the same typo, and must send one for the right password.
3. *So it has a test for "this is what was typed before".* Until it sends that share it has only the typed text, its storage, its credentials, and answers that cost no guess. The test is made of those.
4. *Whoever picks up the signed-in phone has the same test.* He runs the client on each word of a dictionary, and drops each new share before it leaves. The one word for which none would leave is the one that was typed. Nothing is counted.
5. *That word is as good as the password.* If the test needs no box, it finds the right password too: the storage was written before any verdict, so it is the same for a right try (promise 4).
   If it asks a box, as with `x` derived from a stored seed and a recall of each word's share, it finds only a word that was counted. That is a letter away from the password, or is the password before the last change, or after the next.

A short hash of the typing does not get between these. It must not hold back the right password, so a match cannot stop the try, and each bit that it has halves the thief's dictionary.
To store `x` itself is the offline test of step 5. To recall `X` alone tells the person that *something* was counted, which `status` does already, and not what.
An independent tester checked this, and found no client that escapes it. One that derives `x` from a stored seed needs no test of its own, and only step 5 covers it. It leaks just a counted word, and only online, so to rule it out is our judgement, and not promise 8.

Another protocol might close that. Each try would have a second, random id that stays in memory, and every free answer would go by that id, and never by the share. Only a counted attempt would find that its share
was counted already. That changes what the ledger keeps of every try, and each path by which a retry is answered. It was neither built nor proved, since no promise is broken.

## Why the change cannot be spared without its receipt

A process with no receipt has only the two passwords, so anyone with a token can send what it sends. The fleet would have to answer "that change is made" for nothing, and so say whether the new password is the right one.
A wrong pair must therefore cost a guess, and the same try must also work as an ordinary change, which says whether the *old* password is the right one. One guess would then test two passwords, which breaks promise 1.
The fleet would also have to keep old verifiers, and accept a password that has been replaced.

Asking the two questions in turn is no better: whichever comes first costs a guess when the other is the true one. The libraries hand over the receipt before the change leaves, and the command line prints it then.

**Review.** An independent review found three flaws in the reset's fix, and mended each, with a test that failed before.

- *News of a reset dropped a later change that was still in doubt,* since a reset may be sent once more under the version that it made. The change then arrived, and the old password cost a guess.
  Test: `hearing_of_a_reset_leaves_a_change_of_the_version_that_it_made_in_doubt`, and its twin in TypeScript.
- *A new reset could hear an old one's `changed`.* The app had been told that the first went through, another device changed the password, and the person reset it to the same one again. Nothing was written, and that password cost a guess.
  Such a request now ends once as `unknown`, for an earlier change, and is then new. TypeScript's story 410 had shown this, and its kind of story is back. Test: `a_reset_that_the_app_has_heard_of_does_not_answer_for_a_later_one`, and its twin.
- *Admission counted a reset's recall among the token's opens,* and not among its recalls. Test: the host's `ten_tries_that_each_follow_a_recall_and_a_status_are_not_hostile`.

After that, 8,000 stories passed in Rust, and 900 of each kind in TypeScript. By reading, a recall tells a token's holder only the version, unless he has the reset's random id.
The review accepts the argument for the change. That for the typo holds only for this protocol, as it now says.

The second mend changed one expectation in `the_password_that_a_reset_in_doubt_may_have_replaced_is_not_tried_before_the_app_is_warned`: the repeat hears that the earlier change went through, where it heard `changed`.
Someone who did not write it tried to keep `changed`, by making the repeat a new reset at once. TypeScript's stories then failed, since one reset took effect twice. So the change stands, and that test now also demands that nothing is written again.

## Looked at again

An independent review showed 2 and 3 on the programs, and asked for three more fixes to be weighed. None was built.

| fix | finding |
|---|---|
| The second id, with `x` derived from a stored seed | It would spare the typo: a thief's every test would then be a counted guess. But each free answer, in the lanes and at home, must go by the new id, while released libraries go on recalling by share. That is a second kind of try in the ledger, and a write to the phone's disk before every recovery. So the typo is an open bug, and no limit. |
| Save each recovery's share, and have the next process refuse once if it was counted | It only warns, and it would refuse the right password too. |
| Have `open` tell when the record last changed, and refuse a change once if that was lately | "Once" needs the storage whose loss is the premise. Without it, every change is refused for a while, though the password is right, and the repeat after that still costs its guess. |
