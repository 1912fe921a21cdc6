# After the upgrade, a log's takeover could be too large to commit

**How it showed.** An independent review found it by reading. A converted log voids every try and write until its leader has committed a `Takeover`. With about 9,500 rows or more, that never came, and no status said so. No key or guess was lost.

**Cause.** A conversion may leave 37,888 rows in a lane, and all go into that one command. But a leader dropped any batch over 256 KiB. So many rows remain if another log on that disk is damaged or behind, since tallied tries then look untallied.

**Fix.** Only a peer's batch is held to 256 KiB. A leader's own may be larger, and then gets an entry to itself. The largest takeover has 1,364,019 bytes. A lower limit on the rows would have made more disks skip a log.
We weighed splitting it. But boxes keep different rows until it is done, so a leader that died halfway would leave parts that its successor must undo, and that every block must store.

**Cost.** None. Every other batch is smaller than an entry.

**Test.** `the_largest_takeover_commits_and_the_fleet_serves_after_it_and_after_a_power_cut`, in the simulator. Its rows come from translated commands, and not from a converted disk.
`takeover`, in `verification/released/damaged.py`, has real disks of 0.1.0. If a leader drops large batches again, its calls are not served.
