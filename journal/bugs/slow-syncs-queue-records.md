# With slow syncs, new records queued for ever and right passwords were refused

**How it showed.** Every box's syncs took 200 ms, and 60 people a second enrolled, and recovered two seconds later. The wait climbed, and after 30 s nobody got a key: 2,381 of 3,600 were refused or `unknown`.
Every box said that it was ready. Nothing was lost. An independent tester of the core found it.

**Cause.** [The double write](torn-block.md) made each write of records take two syncs. A write was queued every 240 ms, and before every read, however many were waiting.
So with syncs of over 120 ms the store's queue only grew, and the reads for clients and peers waited in it.

**Fix.** One write of a log's records is under way at a time, and the next takes all that have come meanwhile. Before a read, waiting records are only handed to the store, which holds them in memory, where the read finds them.
A flush writes them first, so a block still vouches for its records.

**Cost.** None was measured. With fast disks the writes are as before, or fewer.

**Test.** `a_slow_disk_builds_no_queue_of_jobs` in `crates/sim/src/records/tests.rs`.
The tester's script now has no failure, and no wait over 0.6 s. With syncs of 400 ms it had 464 failures of 800, and has none.

**Review.** A second tester made 407,000 calls with syncs of 200 to 800 ms, through 16 power cuts of the fleet, wipes and damage. No key was lost, no erased record stayed, and no queue grew.
