# An app that had seen an undone version was refused until it restarted

**How it showed.** We found it by reading, in a search for all that names the fleet's state by a number. An `Account` that had seen version 3 took every ticket for version 2 as that of a box that lags. After a rollback each of its tries waited for its deadline.

**Fix.** After such a ticket the phone opens a *current* exchange, which waits for a commit. If that is older too, it goes by that version from then on, as a new process would.

**Cost.** One commit, and only after a box has lagged.

**Test.** `an_app_that_has_seen_an_undone_version_is_served_without_a_restart`. Two older tests had a lagging box answer a current exchange, which no real one does.

## The rest of that search

| what names the state | by | found |
|---|---|---|
| a ticket | era and version | [mended](ticket-outlives-a-rollback.md) |
| a parked copy, a notice | a version | [mended](../moves-and-rollbacks.md) |
| a voucher | the key and a version | [open](vouchers-outlive-a-rollback.md) |
| a receipt, a write in doubt | the write's random id, and versions | The fleet is asked by id, so an undone write is never `changed`. |
| a reset secret | the record's own check | Sound, once tickets are. This and the last are in `no_ticket_receipt_or_reset_secret_passes_for_another_record_of_its_version`. |
| the key between the halves of a change of password | a version | [mended](change-outlives-a-rollback.md) |
| a feed cursor | term and index | Each opening begins at a random term, so it hears of a gap: `so_does_one_from_another_opening_of_the_same_era`. |
| an order, a statement | era and serial | By reading: a TPM undoes neither. Restored stand-ins do, which is [their limit](restored-stand-in.md). |
