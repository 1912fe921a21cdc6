# An upgrade stopped if every box lacked a record from 0.1.0

**How it showed.** An independent test found this on real processes. The first box that was upgraded from 0.2.0 never became ready, and the rolling upgrade waited for it. Our own [mending of those records](different-missing-records.md) had caused that.

**Cause.** Peers on 0.2.0 do not answer a request for single records, and `witnesses` did not take their word that they lack some too.

**Fix.** A box reads every page of such a peer's segments for that partition, without storing them, and folds in the records that it lacks. What no peer has shown then counts as lost. That rests on its own host's word that every page has come, in format 5 only, as for spoiled pages.

To take that word at once would have been one line. But old boxes may each lack another record. `fleet restart` would then have gone on, and might have emptied the last copy.

**Cost.** Until its peers are upgraded, a box reads such a partition from each of them after a start: 2 GB at full size, if no peer has the record.

**Test.** `records_are_gleaned_from_a_peers_segment_that_lacks_others`, and `in_format_5_a_box_takes_its_hosts_word_for_the_holes_of_peers_that_send_no_inventory`. The exchange with real boxes of 0.2.0 was checked only by the tester's script.

**Since then.** No box [links with 0.2.0](../one-way-upgrades.md) any more, and the tool gives one no amendment. The code and the tests for such a box have gone.
