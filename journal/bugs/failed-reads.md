# A failed read passed for the end of a file, for damage, or for a failed write

**How it showed.** An independent review found three cases:

- Read errors in the first second after a power cut kept the vault closed, and `reopen` said that no disk had the latest state.
- One failed listing of the folder halted a serving box.
- A bad sector under `version` stopped every start.

Reading the code showed more. A journal that had failed to be read was removed as empty. A failed listing made a ledger load as empty.
The conversion from 0.1.0 took an unread record for a damaged one, and the reopening then removed the old file. A lack of file descriptors halted a box.

**Cause.** Each caller made up its own meaning for the error, and none read again.

**Fix.**

| failure | what a box does |
|---|---|
| no file descriptors or memory | waits |
| any call but a sync | tries three times, and then names the file |
| a listing | waits, unless the folder is gone |
| a read | goes on without it, at a start only after 3 s. It keeps trying, and once that works it reads its journal and ledgers again. |
| a read of the journal | also keeps that file, until it has been read or its key is to be erased |
| a read in the conversion | stops and names the file |
| a read of `version` | writes it anew, but stops if the disk has files of both 0.1.0 and a later release |

We dropped a start that waits for every read, since one bad sector would then keep a box away for good.

**Cost.** A bad sector adds 3 s to a start. One in a file of 0.1.0 now needs an operator, who copies the disk or empties it. A box that cannot list its folder takes no calls.

**Test.** `a_vault_reopens_though_no_box_could_read_its_disk_at_its_start`, `a_segment_that_failed_to_be_read_stays_until_its_entries_have_been_salvaged`,
and the tests in `disk_faults.rs` that fail each kind of call at a start, in service, in a rebuild, in a rotation and in the upgrade.
