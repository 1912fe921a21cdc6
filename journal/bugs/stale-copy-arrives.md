# A move brought an abandoned copy into force

Mended: a copy is now [named by its record](../moves-and-rollbacks.md). Older apps' copies are still ordered by their tickets, but [by no clock](#no-clock).

**How it showed.** A move was cut off after its `park`. A later one said `active`, and its own password then gave no key. An independent tester showed that in two ways: the tool of 0.2.0 had parked under a wrong pepper, or the old fleet was rolled back and used the same version for another password.

**Cause.** A copy was known only by its key and the old version. So a second `park` stored nothing, and heard `parked`.

**The first attempt.** In `ae0ad1f1`, "Let a later move's copy replace an abandoned one", a copy kept the time and the token of the ticket that parked it, and a later ticket's copy replaced it unseen. Both of the tester's cases then kept the key.
A second tester sent the bad `park` last, after the old fleet had erased its record. It replaced the only good copy. We had taken later for better, and reverted it.

**Fix.** That attempt is back, with one more rule. A record's pepper check says nothing of its password, so a box may compare two. If they differ, the `park` replaces nothing and hears `vacant`, in any format. Its phone does not leave, and the key stays in the old fleet.
Copies of one key, version and pepper have one password, unless the old fleet was rolled back. So a replacement changes no password except after a rollback, and there the later copy is the one to keep.

| option, on paper | why not |
|---|---|
| Compare the records, and replace or refuse only if they differ | Whoever has an old key could test passwords at no guess. |
| Let the copy's id depend on the password | The voucher would let him test them offline, and a late `park` could evict the copy that it names. |
| Let every `park` replace | Each retry would cost a deletion, and a replay would win. |
| A phone that finds a copy first writes the old record again | Every repeated move would need a write, its scope and its receipt, and phones that move at once would overtake each other. Apps of 0.2.0 would not do it. |

**Cost.** About 60 lines in the kernel, and a new step in format 6. A move that is repeated with another token, or after 30 s, evicts its earlier copy. That takes a deletion from the budget, is refused while that is spent, and shows as `erased` in the new fleet's feed. It also takes two of the name's writes there, as an independent tester showed. So by reading, about 500 moves that are cut off use up the default budget for that name, and its key stays in the old fleet. A copy under a wrong pepper [blocks the move](copy-blocks-a-move.md) until the password is changed.

**Test.** `a_move_brings_its_own_copy_into_force_and_not_an_abandoned_one_of_the_same_version` and `no_move_leaves_for_a_copy_under_another_pepper` both failed on boxes without the fix. The kernel has `a_copy_gives_way_to_a_later_tickets_and_never_to_a_retry_or_a_replay` and the test after it. The scripts of both testers now keep the key, and the second one's 144 races of a call with a move end as before.
One older test parked twice to show that a retry is free, with a new token each time. It now uses one token.

## What is left

An app of 0.3.0 or before knows a record only by its version. On TPMs the old fleet refuses its `leave` once it has given up exactness. Restored stand-ins do not know that they were restored, and boxes of 0.3.0 have no such rule. There the later ticket's copy replaces the earlier, as in 0.3.0.

That rule was deleted when names came, since on TPMs each repeat of a move would have replaced its copy and begun the wait anew. Such an app's move then brought an abandoned copy into force. The rule is back, and a copy that replaces its like keeps the earlier one's date: an order can only bring that one back, and it fits the same voucher. Five of its name's bytes are random, so that no identity can name it beforehand.

It cannot help a phone that recovered before the rollback and parks after it. That is the limit of restored stand-ins.

`an_older_apps_move_after_restored_stand_ins_undoes_no_later_change` was expected to fail.

## No clock

A ticket's expiry is a host's word. One that dated a ticket far ahead could pin its copy, so that no later move replaced it.

A ticket for a move now says how far its box had applied the account's home log, and the copy's name ends with that era and index. A ticket that is issued after a copy was parked has a greater one. A host can make a box lag, but cannot put it ahead. So a retry or a replay replaces nothing, and no copy is pinned.

| option | why not |
|---|---|
| Every `park` replaces | Two replays in turn would spend the name's writes. |
| A barrier for each ticket | It adds a commit to every step of every move. It would stop only a host that holds its box back across a restoring of the old fleet, which loses more anyway. |

Our first draft read the index after a `finish` had taken it out of the ticket, so no copy was ever replaced. Only the test on real boxes showed that.

From format 7 on such a replacement costs no deletion. It takes the key, which could reset the record at none. It still takes two of the name's writes, and so does a retry under a new ticket, which used to be free for 30 s. Beside boxes of 0.3.0, each release replaces a copy that the other has named.
