# One anchor

**The problem.** A typo whose answer is lost gets typed again. [Memos](bugs/a-new-process-forgets.md#the-typo) spared that second guess only sometimes, and [one typo could lock an account](bugs/one-typo-locks-the-account.md) with no `wrong` ever shown.

**The rule.** On one device and one record, a typo is not charged twice unless the person has seen a verdict in between.

**The design.** The phone stores one random scalar for an account, its *anchor*, and each try sends `x` less that. The box's keyed hash of the rest of the share is the try's *tag*. Lanes hold it beside the id, and home stores it beside the tally. [The proofs](../docs/proofs.md#lanes) have the argument.

## Options

| option | why not |
|---|---|
| Mend the memos: keep the oldest, and read them again in each tab | A call has room for three, and nine typos can matter. Each needs a write, so a full disk has none. |
| No state on the phone | The fleet could not tell a retyped typo from a second phone, and one wrong password would never lock an account. |
| The tag as the try's only id | It would change no head. But no recall could find a try, and a retry at the next version would be a second guess. |
| Tags matched only against the tallies that the proposer has seen | This was the first plan. Two lanes that judge one typo at once both count it, and that is just what tries do that have queued through an outage. The model's `HomeIgnoresTags` shows it in 6 steps. |
| The same, and a copy relabels the later hold with the counted id | On paper it buys a guess: a copy that is late moves a shut lane back to an earlier tally. |
| **A hold's tally is the first with its id or its tag** | Chosen. It costs three commands, one stored change and a list of tombstones that carry tags. |
| The offset as a link with an empty memo | Boxes of 0.3.0 would take it with no second round trip. But it hides a new field in an old one. |

## The model

`crates/sim/tests/lanes/retyping.rs` lets a caller pair two ids and two tags of one password in any way, with boxes that are stale by any amount. It checks that no more passwords are compared than the limit, that a new one is compared while a guess is left, that no id or tag is charged twice, and that a tag shows only where another password would cost a guess.

| lanes | limit | passwords that are retyped | states |
|---|---|---|---|
| 2 | 3 | 2 | 7,256 |
| 2 | 4 | 1 | 16,946 |
| 2 | 4 | 2 | 128,914 |
| 3 | 3 | 1 | 189,995 |

Five broken rules each fail. A pardon that names only the id buys a guess, in 9 steps. We guessed that an attempt which leaves out the tallied tags would too, and it did not with two lanes and three guesses. Those tags are what gives a repeat its answer. The model has no forgetting, changes or horizons. In the simulator, three phones in four send anchors, and half of their typos come from two tabs at once. Its first version ended such a call at either tab's `locked`, though the other had made the tenth guess, and 2 of 200 seeds then seemed to lock after nine.

## Room in a head

A row gives a head 255 bytes, and a longer one stops every box. With no tags the largest has 238.

| tags | |
|---|---|
| 8 bytes, on the first few tallies only | The last guesses, which matter most, would be unprotected. |
| 4 bytes | Nine fit, but one attacked account in 10^8 gives an eleventh guess. |
| **6 bytes, dropped at the tenth tally** | Chosen. That is one account in 2^42. A locked account needs no tags, and merges allow that one change. |

Nine tags fit while a log's index is below 2^49, with any era. No byte is left for another field.

A lane compares the password first, and looks at the tag only if that is wrong. In the other order, a false match would call the right password wrong about once in a century at peak.

## The phone

The anchor goes when the person has seen a verdict: at `acknowledge`, at the account's next call, or at a try of a later account from the same client. A new process that finds one takes the verdict as unseen.

A tab may acknowledge long after another has used the same anchor. So each try overwrites a mark beside it, and only the latest try's verdict removes it. No lock is taken, since a paused process would keep it. If nothing can be stored the anchor is zero, which errs towards sparing a guess.

An account remembers a typo that it has heard to be wrong, and recalls it for free. No recall finds a repeat. The first version asked for the status instead, and so could call a password wrong that a rollback had made right. It now keeps that anchor in memory, and has the fleet judge the password again.

## With no folder

An app that named no place had no anchor, so each unanswered repeat of a typo cost a guess. The libraries now choose one: `localStorage`, or the user's state folder. That anchor goes as soon as a verdict arrives, since such an app may never call `acknowledge`. So an app that dies before it shows the verdict pays again. If the place cannot be written, the try goes as it did before, and not with zeros. The case is `with_no_folder_a_typo_is_one_guess_until_a_verdict_comes`.

| option, on paper | why not |
|---|---|
| Refuse a try until the app names a place | It stops every app that only recovers. |
| Let the anchor ride in the app's receipt | Apps take any receipt for a write in doubt. |
| Keep it until `acknowledge`, as in a named folder | Each later process would repeat a typo for nothing, and leave a file for each account. |

`batch`, the prober and the load tests stand for many devices, and turn it off.

## Cost

None of this was measured. An anchored try costs its box one more multiplication of `G`, with a decoding and an encoding. A head with three tags no longer fits a ticket, so its `finish` reads the disk. The phone syncs 32 bytes where it synced 649.

## What is left

- Before format 7, a new app has no protection across a restart. With boxes of 0.3.0 its first try under each ticket also takes one more round trip.
- An app that names no folder has [only a brief anchor](#with-no-folder).
- If not even an empty file can be made, or a browser's storage is full, the anchor is zero. The process remembers that until a verdict is seen. If it ends first, and room appears, a typo costs once more. While there is none, one wrong password never locks the account.
- **Why that stays.** A phone that has stored nothing sends what a new phone sends, so the fleet spares both or neither. "Try one anchor for every phone that has stored none" spared both, and was reverted: twelve phones that tried one wrong password each heard `wrong` with nine left, though promise 2 has each such try cost a guess. On paper, a second offset could spare only the typos of phones that stored nothing, at one more multiplication in nearly every recovery.
- A move makes another record, so a typo costs again there. The new fleet cannot know it: the password is stretched with each fleet's own salt, and a tag takes the old fleet's key. Nor may the old fleet say whether a text was a typo, since after the leaving it could charge nothing for that test.
- A lane's tombstones keep their tags, but not while their account cannot be read after a rollback of home alone. A typo that two lanes held at once may then be counted twice.
- A typo that got no answer is not refunded to the fleet's allowance, since the phone no longer has its share.

Three tests are expected to fail:

| case | test |
|---|---|
| before format 7 | `a_typo_is_one_guess_after_a_restart_in_format_6_too` |
| nothing stored | `an_anchor_that_could_not_be_stored_is_the_same_in_the_next_process` |
| after a move | `an_unseen_typo_costs_no_second_guess_after_another_devices_move`. [An attempt](bugs/a-new-process-forgets.md#the-typo) was reverted. The one design that looks sound needs a new answer from the lanes, and both fleets for every try. |
