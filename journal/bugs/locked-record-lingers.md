# A locked record stayed in the files for two days

**How it showed.** An independent review found this bug. Promise 3 says that the tenth wrong guess erases the record. It was no longer served, but stayed in a box's files for up to two days of service. So did one that was erased or deleted. Release 0.1.0 blanked it at once, and its test had been given short sweeps to make it pass.

**Cause.** [The store](../the-store.md) changed no file in place, so a record went only with the next sweeps.

**Fix.** A box [blanks the record in place](../purging.md), at once or within 10 s, in every segment and block that it uses. That needs no new format. Copies of a disk still open until their epoch is erased.

**Cost.** 0.8 MB/s of writes and 100 syncs a second at peak, at any size. [The design](../purging.md#what-it-costs) has the rest.

**Test.** `a_quiet_box_keeps_an_erased_record_in_none_of_its_files` has its old demand again: default settings, and no record in the store when the call returns. It had also stopped opening blocks when they got their parity. `storage/tests/purging.rs` covers restarts, splits, fetched pages and power cuts.
The expected failure `a_locked_record_is_in_no_file_a_minute_later` is gone. Its minute is still not met, and was not in 0.1.0: the journal keeps a record for ten minutes after it was written.

[The one failure in CI](swept-block-waits-for-a-flush.md) of the test on processes was of a block that really stayed, for up to five minutes more. That test judges by files' names, so it does not show whether the block had the record. Such a block is now blanked while it waits.
