# A retyped try that was counted was said to have cost nothing

**How it showed.** An independent test of [memos](a-new-process-forgets.md#the-typo) held a typo back, restarted the app, and typed it again. That was counted, and its reply was lost. After another device's write the repeat was `refused`, or `no_account`. As the tenth guess it heard `locked`.

**Cause.** Such a try is counted under the earlier one's id, so by its own it is `unseen`. No recall may show more, since that would test a password for free.

**Fix.**

- A try that left with memos, and whose record has gone without a verdict, ends `unknown`, as `maybe_changed` or `own_change`.
- If it is a write, it stays in doubt on that `Account`.
- The tenth guess is counted under its own id. No earlier try can be counted after it anyway.

| dropped | why |
|---|---|
| Removing memos | The typo would cost two guesses again, after any lost reply and restart. |
| Always counting under the try's own id | It is the simplest, but a typo that a gateway delivers late would cost twice. |
| `unknown`, with the attempt forgotten | We built this first. An app may repeat a write after `unknown`, and in TypeScript's story 23 that cost a guess with a password that had been right. |

**What stays, and is true.** A retyped try is a repeat, so it hears the present count, [as every repeat does](../../docs/benchmarking.md#histories). Another typo may have heard the same. If other calls lock the account while its reply is lost, it hears `locked`, as any counted try does after a deletion.

**Cost.** After a restart with a try in doubt, a right password that meets an erasure, a move or another write can be `unknown` once. A write then needs a new `Account`. An independent tester found that this lasted even after a recovery. A key now ends the memos, unless a try may be counted under one: see the case `memos_put_no_call_in_doubt_once_the_key_has_come`.

**Test.** The cases `a_retyped_try_that_was_counted_is_not_said_to_be_free`, `a_write_that_left_with_memos_is_not_made_anew_under_another_devices_password` and `a_retyped_try_hears_that_it_was_the_tenth_though_its_answer_is_lost`.
