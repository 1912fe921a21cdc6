# One host's word that a record was superseded kept it off other boxes

**How it showed.** One host told everyone, unasked, that 500 records were superseded. The other boxes' disks were emptied one at a time, each when all were ready.
Those 500 of 3,000 keys were lost (an earlier measurement).
An independent review found this bug.

**Cause.** A rebuild reads old blocks, which name records that later ones replace. So a lender may answer "superseded", and the asker dropped such records for good. The scrub's repairs believed it too.

**Fix.** The word is now a hint. It puts a new record off until the ledger has reached the snapshot. Whatever the box's own ledger then still names is fetched, before the snapshot is acknowledged,
and no such word counts there, or in a repair. One that nobody has is [unavailable](gives-up-records.md), until the entry that replaces it is applied.

**Cost.** A snapshot that names a record which has since been replaced takes four more round trips, or 1.2 s more if some box does not answer. That is by reading, and was not measured.
A lie costs the box a few bytes for each slot, and a second request.

**Test.** `a_file_that_a_peer_denies_is_fetched_all_the_same`, in `crates/sim/src/records/tests.rs`. In [the new store](../the-store.md) no peer can call anything superseded, so the planted bug has gone.

**Review.** An independent review read every use of the word, and of replies that come unasked, and found none that drops a record. It ran the simulator's test, and no lying host on processes.
