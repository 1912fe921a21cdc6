# What the old fleet has signed outlives its rollback

**Open.** An independent review showed it on TPMs in format 7, with `--give-up-exactness`. Restored stand-ins do the same.

**Cause.** The old fleet signs a voucher, or a notice of a lock, as soon as that is settled. An order can undo the leaving or the lockout for 25 minutes more. The signature stays good for ever, and the new fleet never hears of the order. [Names for records](../moves-and-rollbacks.md) guard only the other direction, and their model checks nothing while the old fleet has the record.

| the order undoes | then | test, expected to fail |
|---|---|---|
| a leaving, after the arrival | Both fleets serve the record, and each counts its own ten guesses. An erasure, a lockout or a deletion in the new one never reaches the old. | `an_order_in_the_old_fleet_leaves_no_account_in_both` |
| a leaving, while a gateway holds the `arrive` back | The person replaces the key or the password in the old fleet, and hears `changed`. The voucher then brings the earlier record into force, and apps turn to that. The later one is still in the old fleet. | `a_voucher_that_an_order_has_undone_brings_back_no_replaced_key` |
| a lockout | Whoever has kept the notice can lock the name in the new fleet at any later time. Between a leaving and its arrival, that ends the only copy. By reading, so does a voucher for the bare name. | `a_lockout_that_an_order_has_undone_loses_no_key_that_moves_later` |

The last takes a token, and one that may recover could lock the account anyway.

| option, on paper | why not yet |
|---|---|
| Sign nothing until it is below the floor | This would end all three on TPMs. But each key would be in neither fleet for 25 minutes, and a copy would outlive its lockout until some app comes again. |
| Let a named copy give way only to an identity, also of a locked name | It ends the last loss alone, and an older app could no longer end such a copy. |
| Have the new fleet's custodians order it to refuse the words of an abandoned opening | It takes a new voucher, and comes too late for what has arrived. |
