# A box gave up on records, and then said that it had them

**How it showed.** A power cut took two disks of five, and a third box had been away. While those three fetched the records, the two that had them were silent for eight seconds.
All five then showed `/ready` and `missing_records: 0`. When the two were lost as well, about 1,200 of 3,000 keys were gone (an earlier measurement).
An independent review found this bug.

**Cause.** The chips protect the log, but a snapshot only names records. The host asked everyone three times, took "nothing" from any majority for an answer, and forgot the batch.
Other empty boxes counted, and so did each late reply of one peer. It had to give up some time, since a record can be truly gone, and since in a reopening a record that the
uncommitted tail replaces may be on no disk until that tail commits.

**Fix.** Giving up no longer forgets, and has three steps. Each peer counts once in a round.

| a box that lacks a record in force | once it has been denied by |
|---|---|
| acknowledges a snapshot | its leader, unless that is [behind a detour](snapshot-awaits-a-distant-leader.md), and a majority with itself, or [all that it reaches](few-links-never-give-up.md) |
| asks for its seat | a majority without itself, asked after it caught up |
| is `whole`, and passes `/ready` | every other box, asked after it caught up |

At every step the record stays in `missing_records` and `unavailable_records`, raises `TooFewCopies`, and is asked for again each second.
Only the box's own ledger ends that. The kernel names the leader and decides `whole`. The list itself is the host's, since a host that lied about it could as well empty its disk.
`ready` in `/status` and in the metrics still means that the box serves, so a reopening does not wait for `whole`. `fleet status` and `fleet restart` count only whole boxes.

**Cost.** While a record is lost and any box is away, a box that has restarted serves but fails `/ready`, so a rolling restart stops. A box that follows a leader whose host does not answer
for records waits until some peer supplies them. `/status` has four more fields. Speed was not measured.

**Test.** In `crates/sim/src/records/tests.rs`: `boxes_that_rebuild_together_…`, `a_record_that_only_an_absent_box_has_…` and `a_record_that_is_gone_everywhere_…`.
In every seed but those under load, the simulator now reads the disk of each box that votes and says that it is whole. The planted bugs are `gives-up-records` and `lost-record-forgotten`.

**Review.** An independent review read the rounds, the sweeps and the count of denials, and found no way to forget a record. One absent box keeps the others from `/ready` only while a record is on none of them.
It found two flaws nearby, in [a running box that meets damage](ready-with-holes.md) and in [a leader whose store hangs](hung-disk-swallows-calls.md).
Under many changes of keys, boxes that had taken a snapshot sometimes logged `records_unavailable` although no key was lost.
A snapshot names records that have been replaced since. The box asked for them again as soon as it had the snapshot, before the entries that replace them had come, and logged the first answers.
Now it logs nothing while its leader calls them superseded, or if its own ledger drops them meanwhile. It still counts them and asks for them.
The test is `a_box_that_is_catching_up_does_not_report_erased_records_as_unavailable`. It shows that cause in the simulator, and the logs of those earlier runs were not checked against it.
[A busy leader was a second cause](false-records-unavailable.md).

The planted bug `gives-up-records` was caught by only 1 seed of 500. Some seeds now end with a leader whose store stalls while a box rebuilds, and `a_box_acknowledges_no_snapshot_without_its_chain` tells that story alone.

**Since.** In [the new store](../the-store.md) a box acknowledges a snapshot once it has the chain, and may still lack older segments, which it reports. The seat and `/ready` need the same denials as before.
On processes, `a_majority_that_lacks_records_waits_for_the_silent_boxes_that_have_them` tells the story, with segments that are damaged and then gone.
