# A quiet box kept erased records in its journal

**How it showed.** By reading, and in a test of one box. Ten minutes after an erasure the record's slot was blank, but its enrollment was still in the journal, and opened with the chip's keys.
The same went for a record that was locked, deleted or replaced. No box would have served it.

**Cause.** An entry holds the record that it writes. A segment of the journal ended only after about 32 MB, and the next began with every entry since the last flush, which also went by size. A quiet fleet might never get there.

**Fix.** Every five minutes a box that serves flushes its store and begins a new segment. So a record leaves the journal within ten minutes of being written, whatever becomes of it.

| a box's file | an erased record |
|---|---|
| `records-N` | is overwritten when the box applies the entry. A box that was away, and catches up by a snapshot, leaves that to its scrub, which takes a day at full size. |
| `spare-*` | is overwritten after each write |
| `journal-*` | is gone within ten minutes of service. A follower that lags gets the entry later, and drops it later. |
| `ledger-N`, `tables-*` | is never there |

**Copies.** An image that an operator took earlier keeps the record, and so may the blocks that a file system or a drive has freed. No program can erase those, and [they break no promise](../weakenings-argued.md#w11-copies-of-erased-records).

**Cost.** One flush of each log and one new segment every five minutes, and no write to a TPM. Not measured. No format changed.

**Test.** `a_quiet_box_keeps_an_erased_record_in_none_of_its_files`.

**Review.** An independent review read the fix and found no fault. A new segment begins from the last checkpoint that the store has synced and ends where the old one did, so it holds every copy that a chip could still accept.
Its bases do not count towards a TPM's advance. A closed vault renews nothing. The journal is now a spare copy of a record for ten minutes only, as it already was under load.

## A box that was cut off

An independent review saw that only a box which *served* began a new journal. In the simulator, one that had lost its peers kept its journal for as long as that lasted.

**Fix.** It needs only its own logs of this era. Such a renewal does not count as contact, so it changes nothing in how a TPM's writes are shared.

**Cost.** A box that is cut off writes one small file every five minutes. One that has *restarted* into a closed vault [still renews nothing](closed-vault-keeps-its-journal.md): its journal is the copy that a reopening needs.

**Test.** `a_box_that_is_cut_off_goes_on_renewing_its_journal_and_keeps_its_copy`.
