# A locked record stays in the files for two days

**Open.** An independent review found this bug.

**How it shows.** Promise 3 says that the tenth wrong guess erases the record. It is no longer served, but stays in a box's files for up to two days of service. Copies of a disk open for about a month. Release 0.1.0 blanked it at once.

**Cause.** [The store](../the-store.md) changes no file in place, so a record goes only with the next sweep.

**What is left.** No fix has been tried. More frequent sweeps would shorten the time, and each rewrites the disk.

**Test.** `a_locked_record_is_in_no_file_a_minute_later`, which is expected to fail.
