# A forgotten password, and deletion

**Problem.** An account had two dead ends. Someone who forgot their password could not set another, even on a phone that still
held the backup key. And nobody could be rid of their record without the password, which privacy law expects.

## Reset

A reset is [a change](changing-a-record.md) that the backup key earns in place of the password. The record keeps a hash of a secret
that is derived from the key, and the ticket carries that hash. The box compares at once, with no attempt and no lane: the secret has
256 bits and owes nothing to any password, so the comparison is no guess. The rest is change, fence and settle, which never touch the count.

- **A mismatch waits for a barrier.** The ticket may be for an old record, and the key right for the new one. Only if the ticket's
  version is still in force is the answer `invalid`. Otherwise it is `again`.
- *Not built:* judging a reset in a lane, like a try. It would be refused when the allowance is spent, and a mismatch would have to
  be held, for no gain.

## Deletion

A deletion is a change to a last version, which has no record and no successor. So the lanes needed no new rule: a fence at that
version stops every attempt for good. It is answered `locked` only once it is settled.

| option, weighed on paper | why not |
|---|---|
| Tally ten made-up wrong tries | The lanes would hold nothing, so a box that lags would still have its attempt compared. And the statement could not count deletions apart. |
| Erase, and leave the name free | Whoever has a token could then put a key of their own under the name. |
| Answer `no_account` for a name with no record | An enrollment that is still on its way would outlive the deletion. So such a name is locked too, and costs one of the budget. |
| Spend the allowance | A wave of deletions would then refuse right passwords. |

A token can destroy a key with one call where it took ten, so deletions have a budget in the charter: 10 million, a fifth for each home log. It is
our guess at a year's worth. The insider's harm is thus at most 35 million keys where it was 25.

## What the simulator found

- **A reset took effect twice.** We had assumed that the compare-and-set on the version makes every change harmless to repeat. For a try
  it does, since no attempt is made for one that is done. But a reset whose answer was lost is sent again under a new ticket, which names the
  version then in force. It was applied again, undid a later reset, and three right passwords were counted wrong. One seed in 4,000 showed it. The model had
  passed, because we had given it the same assumption. Home now ignores a change whose id is done, the model has the flaw, and the simulator
  looks for a second effect directly.
- **A proof for an erased record never got an answer.** Its `finish` was told `again`, and the new `open` was told `no_account`, which cannot
  clear the doubt about a proof that has left. This was older than resets, and a new mix of calls showed it. After a commit at home, such a `finish` now
  hears `no_account` itself.

## How it was checked

The model of changes, with a reset and a deletion among them, broke nothing in 64,296 states (2 lanes, limit 2) and 563,424 (2, 3). Each of four
broken rules fails. It leaves out the budget and the answers. The history checker knows both calls, and agrees with brute force on 30,000 damaged
histories that have them. It cannot tell whether an `invalid` was deserved. The simulator makes both calls, with its own phones and with the real
client, and demands that no lane compare anything that was appended after anyone heard `locked`. [docs/testing.md](../docs/testing.md#planted-bugs) has the planted bugs.
