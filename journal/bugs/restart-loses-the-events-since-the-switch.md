# A restart of an upgraded fleet lost the feed's events

**How it showed.** An independent review switched a fleet from format 5 to 6, enrolled and erased 40 accounts, and restarted the boxes in turn. The reader got a gap in place of 80 events.

**Cause.** A ledger learnt a block's events only if format 6 was in force. But a start begins with the founders' charter, and only one block in a lap restates the amendments. So it dropped the events of every block up to and including that one, at each start, for the fleet's whole life.

**Fix.** A ledger learns the events of every block. Once it has the charter, it disowns the entries from before the switch, whose blocks have no events, so that a reader still hears of that gap.

**Cost.** A box that catches up by blocks of format 5 also drops its own older events.

**Test.** `a_restart_keeps_the_events_since_the_fleet_left_format_5_and_admits_the_gap_before`, and the one after it.
