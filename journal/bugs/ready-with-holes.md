# A box took its seat after reading only its newest records

**How it showed.** A box lost its record files, fetched the newest, and was restarted. It showed `/ready` while it lacked 60,000 of 100,000 records (an earlier measurement).
An independent review found this bug.

**Cause.** A start checked from the newest slot down, and stopped hurrying at the first chunk without damage. A repair goes in the same order, so an interrupted one looked whole.

**Fix.** The scrub's first pass reads every record at full speed, and the box asks for its seat only afterwards. In a reopening a box has its vote from the order, and its ledger is not current
until it has used that vote. There it serves at once, but fails `/ready` and shows `unchecked_records` until the pass is over.

**Cost.** A restart is longer by one reading of the record files. With two million records, 344 MB, and an empty page cache, `bench/rebuild --sites 3` restarted a box in 3.2 s against 0.8 s.
That is one run each on a busy machine, and a debug build against a release, so it overstates the cost.
At 600 million accounts they are 111 GB: by arithmetic, nearly four minutes at 500 MB a second. So a restart no longer meets its goal of two minutes, and a rolling restart of 45 boxes
takes nearly three hours more. After a reopening that reading competes with clients.

**Test.** `a_box_takes_its_seat_only_when_it_has_read_its_oldest_record`, in `crates/sim/src/records/tests.rs`. The planted bug is `ready-with-holes`.

**Review.** An independent review found the same hole in a running box. When the scrub met damage in the middle of a pass, it mended only the slots below that place. When a call met it, only that record was mended.
The box then passed `/ready` without the rest until the next pass, up to a day later. Now either begins a first pass again, so one bad record costs a reading of that log's files, during which the box serves but fails `/ready`.
The test is `a_box_that_meets_damage_is_not_whole_until_it_has_read_every_record_again`, which failed in both ways.

Damage that nothing has read yet stays unknown until the scrub comes to it, within about a day. No fix exists: a disk that changes in silence differs from a sound one only in what a read returns, and it can change just after any read.
Until then that disk is one of the 22 that may be lost. It causes no wrong answer, since a record is opened at every use.

**Since.** In [the new store](../the-store.md) a start reads up to 256 MB of each log, and only a sample of a larger one, unless a mark on the disk says that a repair was under way. No test reaches the sample.
The mark has `a_disk_is_marked_as_in_doubt_through_a_power_cut_until_it_is_mended`, and the reading `a_box_is_ready_only_once_it_has_mended_a_page_in_the_middle_of_each_segment`.
