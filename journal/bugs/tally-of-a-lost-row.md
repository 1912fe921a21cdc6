# The simulator demanded the tally of an account that was on no disk

This was a fault of the check, and not of a box.

**How it showed.** `hushvault simulate --amendments --seed 91` failed with "a wrong try was compared, and never put on the count".

**Cause.** We traced that seed at `f8f34bc2`, with every disk's files after every step.

| second | what happens |
|---|---|
| before 2.88 | Entry 15 of log 0 is the last to change account 103. |
| 2.88 to 2.95 | Three faults tamper with all five disks. None keeps a block or segment of log 0 beyond entry 3. |
| to 7.36 | Power cuts restart every box. |
| 46.97 | The only missing tally is account 103's, and a start from none of the five disks can read that account. |
| 48.92 | We had put the old segments on one disk at 46.97. The tally has come, with no call. |

A tally [carries its account's head](../../docs/proofs.md#heads), so none can be made without the row. The lane goes on holding the try, and no box serves the account meanwhile. To lose all five disks is beyond promise 5.

**A first fix was too loose.** `87908d08` excused a whole log once the boxes said that any of its rows were lost, and let each log's count come from another box. An independent review rejected it.

**Fix.** `demand_tallies` first waits its full time for one box that has every tally in every log. Only if that fails, and most disks were tampered with, does it read the disks itself. It excuses the untallied comparisons of an account that no running box's disk can show, and nothing else.
The check before `87908d08` compared only the sum of the five logs.

**Cost.** None for a box.

**Tests.** `a_held_try_is_tallied_with_no_call_once_its_lost_row_is_back` and `a_missing_tally_is_not_excused_while_one_disk_has_the_row`.
