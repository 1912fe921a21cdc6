# A relay that lagged held its neighbours back

**How it showed.** Once the simulator kept a minority faulty, 6 of 1,120 seeds at 10 to 45 boxes failed. A sound box did not answer a wrong password within 4 s, and kept needing snapshots, since the simulator's leaders remember very little.

**Cause.** A leader judged a relay by how many entries it was behind. In a quiet log, a box whose uplink lags by seconds is only a few behind, so it was chosen again and again, and all that it passed on was late.

**Fix.** A box whose [link](lagging-leader.md) is not sound, or whose last four round trips each took over 320 ms, is the last choice for a relay or a detour.
A leader that is so slow to a majority steps down, if another box is not.

**Cost.** If only some leaders find a box slow, its site has two relays, and makes more syncs. Not measured. No format changed.

**Test.** `a_box_that_lags_is_not_left_as_its_sites_relay`, which runs those six seeds, and two that failed with only the first half of the fix. All 1,120 now pass.

## What the faulty minority finds

The suite's 150 seeds, with one fix at a time taken out:

| without | seeds that fail at 5, 10 and 15 boxes |
|---|---|
| [detours](partial-partition.md) | 2, 8, 6 |
| [leaving a dead relay](snapshot-ack-lost.md) | 0, 1, 2 |
| [stepping down](lagging-leader.md) | 2, 5, 4 |
| [answering heartbeats ahead of the sync](slow-disks.md) | none, since that bug needs a slow majority. Its own test in the simulator fails. |

That was measured before this fix. The simulator has no full disks, and its hung disk stops only the journal.
