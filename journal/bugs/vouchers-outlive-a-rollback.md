# What the old fleet has signed outlives its rollback

Mended on TPMs, in format 7.

**How it showed.** An independent review rolled an old fleet back with `--give-up-exactness`.

| the order undid | then |
|---|---|
| a leaving, after the arrival | Both fleets served the record, and each counted its own ten guesses. |
| a leaving, while a gateway held the `arrive` back | The person replaced the key in the old fleet. The voucher then brought the earlier one into force. |
| a lockout | Whoever had kept the notice could lock the name in the new fleet. Between a leaving and its arrival, that ended the only copy. |

**Cause.** The old fleet signed a voucher, or a notice of a lock, as soon as that was settled. An order can undo 25 minutes, the signature stays good for ever, and the new fleet never hears of the order.

**Fix.** The old fleet signs neither until no order can undo what it says.

- The first call that asks for one *dates* the head: a command stores its own index there, and any later fact clears it. The signature comes once that index is below the floors. So one rule covers a leaving, a lockout, a deletion, and the tallies that race them. A settled head has room for it.
- A closed head has one byte and no date. So closing waits for the floors too.
- Meanwhile a name that has left hears `invalid`, "moved". This release's apps turn that into the obstacle `moving`.
- A name that was never used gets its voucher at once, if a successor is named. In return, once an order has given up exactness since that naming, the old fleet enrolls no such name, from format 7 on. Without this, every first enrollment would wait 25 minutes.
- A locked name gets an identity at once, which ends a copy. An order that undoes the lock gives the record another name, so that copy would be of no use.

| option, on paper | why not |
|---|---|
| Store the index in the leaving itself | The count is final only at the settling, and a deletion or a lock has no such place. |
| Answer `allowance_spent`, as the new fleet does to a released app | Its library takes that for a name with no record, and says `no_account`. |
| Answer with a new kind of whereabouts | A released app asks the same question, and could not read it. |
| Mark the record as leaving, serve it for the 25 minutes, and count a marked record as gone after an order | No device would wait. But a change of password must cancel the mark, and an order can undo that after an identity has ended the copy. So identities would have to wait too, and a mark would need bytes beside an unsettled write, where a head has none. |
| Let a named copy give way only to an identity | It ends the last loss alone. |
| Have the new fleet's custodians refuse the words of an abandoned opening | It comes too late for what has arrived. |

## Cost

- For 25 minutes no device reaches the account, not even to delete it. A box that has just started says to wait as well, for as long.
- A name that was used and erased waits as long before it enrolls in the new fleet.
- A lock reaches the new fleet only by a call that comes 25 minutes after the first. If none comes, it stays in the old fleet, as that of any name that never moved.
- One more commit for each move. On TPMs a locked account keeps its try ids for 25 minutes, not ten.

## `Backup`

It stores the name of the copy that it has parked. A later `status` asks the new fleet after that copy with `inquire`, which takes the key and no password, and has the record leave. Once the copy has arrived it knows the record by [its mark](backup-confirms-an-undone-record.md). An `offer` with no copy would not do: after a rollback of the new fleet, anyone with a token could park another record under that name. If the old fleet is reopened between, the record has another name, and the move needs another `restore`.

## What is left

Fleets on stand-ins, and those before format 7, sign at once. `a_rollback_of_the_predecessor_to_before_a_move_leaves_no_account_in_both` is expected to fail.

No wait can mend that on stand-ins, since a copy of any age can be put back. The old fleet then has the very bytes that it had before the move, and must serve the account as it did then. On TPMs the cure is the switch to format 7.

## Tests

[The model](../../crates/check/tests/check/moving/rollbacks.rs) now has locks, and demands that no account is in both fleets. It finds `VouchesAtOnce` and `TellsOfALockAtOnce`. A second one has the three rules for names that were never used.

On software TPMs, in `hostile/tpm/moves.rs`: `an_order_in_the_old_fleet_leaves_no_account_in_both` and the six after it. The first three were expected to fail. They demanded a voucher or a notice, and now use one if they get it.
