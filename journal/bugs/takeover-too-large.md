# After the upgrade, a log's takeover could be too large to commit

**How it showed.** An independent review found it by reading. A converted log voids every try and write until its leader has committed a `Takeover`. With about 9,500 rows or more, that never came, and no status said so. No key or guess was lost.

**Cause.** A conversion may leave 37,888 rows in a lane, and all go into that one command. But a leader dropped any batch over 256 KiB. So many rows remain if another log on that disk is damaged or behind, since tallied tries then look untallied.

**Fix.** A leader takes a batch of up to half a frame, and gives a large one an entry to itself. The largest takeover has 1,364,019 bytes. A lower limit on the rows would have made more disks skip a log.

**Cost.** None. Every other batch is smaller than an entry.

**Test.** `the_largest_takeover_gets_into_an_entry`. It ends at the leader's inbox. No fleet has been run with so large an entry.
