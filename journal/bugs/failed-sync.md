# After a failed sync, a restarted box vouched for what was only in the page cache

**How it showed.** It was found by reading, and reproduced in the simulator, whose failing disks now behave as Linux does. It was not tried on a real disk that fails.
An independent review found this bug.

**Cause.** When a sync fails, Linux marks the pages clean and keeps them. The box halts. But its next incarnation read the same bytes from the cache, found them sound, and synced them without an error.
They were on no disk. That held for records, ledger blocks and the journal alike.

**Fix.** A start syncs every file and drops it from the cache, before it reads any (`distrust_the_cache`). What the disk lacks is then damage like any other, and is fetched.

**Cost.** Every start is a cold one, as the published times of a restart already were. A cache that Linux does not control, such as a disk's own, is not dropped.

**Test.** `after_a_failed_sync_a_box_does_not_vouch_for_what_is_only_in_the_cache`, in `crates/sim/src/records/tests.rs`. The planted bug is `cache-passes-for-the-disk`.

**Review.** An independent review read this fix, and that the call reaches the real disk. It found no flaw, and tried no disk that really fails.
