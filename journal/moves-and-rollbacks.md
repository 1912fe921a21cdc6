# Moves and rollbacks

**Problem.** A move is two commits in two fleets. On TPMs an order that gives up exactness can undo 25 minutes of either.

- In the new fleet it [undid the parked copy](bugs/successor-is-rolled-back.md) after the old one had erased its record, so a key of any age was lost.
- In the old fleet it handed out a version again. A copy was known by its version, and two were ordered by their tickets' dates. So [an undone password could arrive](bugs/stale-copy-arrives.md), or [an undone copy block the move](bugs/copy-blocks-a-move.md). The model then found that a late `park` or notice of the abandoned history could also end the only copy.

## The new fleet waits

Every app leaves only once it has heard `parked`. So the new fleet withholds that word until the copy is below the floors of a majority. That protects released apps too, and needs nothing of the old fleet.

A box needs no word from the other chips for this. None acknowledges more than 1,480 empty entries above its floor, so whatever lies before that many committed ones is safe. So is all of an earlier era. Only entries that were committed in their own term count, or the case of figure 8 in Raft's paper would apply.

| option | why not |
|---|---|
| The old fleet keeps a sealed copy | An independent review broke it: it loses a key in a race, and the copy outlives a lockout. |
| Each `park` makes the chips advance | Built earlier. Anyone with tokens could wear them out. |
| Boxes tell each other their floors | It halves the mean wait, but takes a new frame, and trust in each peer's word. The app must come again either way. |
| Store the count of empty entries in the ledger | A restarted box could then answer at once. As it is, it says `early` for its first 25 minutes, which costs only another call. |
| The old fleet demands the new one's signature | Released apps would carry none. Whoever has the key and the scope `move` can leave for nowhere anyway. |
| A new obstacle for the wait | It would break apps that match on all of them. `not_yet` is true. A released app hears `allowance_spent`, the one answer that it takes for "the key is safe, try later". |

## The old fleet names its record

The name is a keyed hash of the account, the version and the ballot that opened the vault. The copy is parked under it, and the record leaves only if it still has it. A repeated move so finds its own copy, and changes nothing.

Names have no order. So a copy gives way only to an *identity*, in which the old fleet signs its record's present name together with the copy's. Nobody knows a name before it is given out, so that word is younger than the copy, and stays true.

| option | why not |
|---|---|
| Hash the record's bytes | After a rollback, whoever has the key could reset to a guess at the same version, and compare names. |
| Hash the id of the write that made the record | A rollback can bring that record back after an identity has called it dead. |
| Order copies by era and version | Restored stand-ins use an era twice. |
| Add 256 to each version for each inexact reopening | Apps would need no change. But it rests on a bound for writes, and does nothing for stand-ins. |
| Let the voucher name the record too | A released app on a second device may have heard `parked` for the copy that is replaced. Its voucher must still fit. For the same reason, a copy of the present version is only ever replaced, and never just discarded. |

A released app has only the version. The old fleet lets its record leave until it has given up exactness once, and never after. Its `park` and its notices do not end a named copy.

## Cost

- On TPMs a move takes two calls with the password, at least 25 minutes apart. It takes no write on a chip.
- A move takes one more call to the old fleet, and both fleets must be in format 7.
- Any reopening of the old fleet renames its records. A waiting copy is then replaced, at one deletion, and waits again.
- Deleting the ordering by tickets left a released app worse off after restored stand-ins, so [it came back](bugs/stale-copy-arrives.md#what-is-left).
- A parked head has up to ten more bytes.

## Checks

[The model](../crates/check/tests/check/moving/rollbacks.rs) has 471,644 states, with two phones of either kind, one change and two reopenings of the old fleet, and any number of rollbacks of the new. It finds each of seven planted bugs. It leaves out guesses, locks, erasures and a change of key. With two changes it has 4,283,430, and passed too. The simulator runs one fleet, and makes no moves.

That model checked nothing while the old fleet had the record, and so missed [what that fleet had signed](bugs/vouchers-outlive-a-rollback.md). It now has locks, and checks that too, in 1,761,652 states, with [uncommitted leavings](bugs/a-leaving-comes-back.md).

## An independent review

It covered the old fleet's wait, the marks and the refund of a repeat.

**What broke.**

- [An older app's second `park` ended the new fleet's wait](bugs/a-second-park-ends-the-wait.md), and an order then lost the key. Mended.
- Unused names were barred in format 6 too, where a box of 0.3.0 would enroll what its neighbour called `invalid`. Now only format 7 bars them.
- The ordering by tickets had come back without its kernel test, and no test covered closing's wait. Both have one now.

**What held.**

- A date is read back beside every other field of a head, and merges take it.
- The tool of 0.3.0 hears `invalid`, "update the app", at each of seven kinds of call in the old fleet's wait. It enrolls nothing, and then recovers its key with ten guesses left.
- `Backup` in Rust and in Node passes 39 of 45 cases on boxes of 0.3.0. The other six are three cases in each language, which need marks, anchors or moves in format 7.
- By reading, no mark depends on a password in a record of any release, and each is bound to one fleet and account. A refund removes a charge that was made, so no replay of one adds to the allowance.

**What is left.**

- An older app must call twice, 25 minutes apart, and the later copy replaces the earlier. That took a deletion, and [no longer does](bugs/stale-copy-arrives.md#no-clock).
- The guide of 0.3.0 has an app take `invalid` from `reset_password` for another key. In the wait that is not so.
- An order could bring back a leaving that was never committed, after an identity had ended its copy. [That is mended.](bugs/a-leaving-comes-back.md)

It tried no load, no wait of a real 25 minutes, no older app with a write in doubt, and neither Kotlin, Swift nor a browser.
