# One failed route kept a restarted box from its seat

**How it showed.** The route between a box's site and one leader's was down, and people were changing their passwords. After a plain restart the box stayed at `missing_records: 1`, with no vote, until the route came back.
It had sound links to three of its four peers. Nothing was lost. An independent tester of the core found it.

**Cause.** Its snapshot named a record that had since been replaced on every box. A box goes on without such a record only [once its leader has denied it](gives-up-records.md), beside a majority.
The snapshot had come by [a detour](partial-partition.md), but hosts' own messages take none, so the leader was never asked. A leader whose [store had a long queue](slow-syncs-queue-records.md) did not answer either.

**Fix.** For a leader that is behind a detour, the majority answers alone. A leader has sound links to a majority, so one of those boxes reaches it. Passing the question on would have let one host make up denials in any seat's name.

**Cost.** If a majority lacks the record too, a box acknowledges its snapshot without it, as it does when it has no leader. It counts the record as missing, asks again each second, and is not whole.

**Test.** `a_box_gets_its_seat_though_its_snapshot_names_erased_records_and_a_route_is_down` in `crates/sim/src/records/tests.rs`.
The tester's script has ten restarts, with the route down or a leader's disk slow, and each is now ready within 6 s.

**Review.** The first fix waited for the one box that the detour goes through. A second tester hung that box's disk, and the seat stayed empty again. The test now hangs each box's store in turn.
A third had boxes rebuild together behind failed routes, 27 times, and then wiped the holders' disks. None of 55,000 checks of keys failed.
