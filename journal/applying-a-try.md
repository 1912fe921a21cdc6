# What applying a try costs

**Problem.** Every box applies every try on one thread. The target is 150,000 a second, and each microsecond is 45 in the fleet's cost
of a try. On 45 machines at peak, the vault's thread of a box that took no calls used about 0.075 cores: 2.3 µs a try, all included.

**The measurement.** `consensus/tests/cost.rs` applies 15 million tries, with peak's share of wrong ones, tallies and enrollments, and
three notes for admission each. These are its last million, in ns a try, on a virtual machine that ran nothing else, three times in turn.

| | the log and the ledger | admission's table |
|---|---|---|
| `4b0bb0e` | 1,364, 1,096, 1,276 | 260, 211, 241 |
| `bc22ba1` | 1,101, 920, 1,088 | 170, 138, 159 |

**Kept.** Half of a profile was the search of the table of wrong guesses, one cache miss after another. An entry's buckets are now
all read first, so that the misses overlap. Admission did that already, but a bucket may lie across two cache lines, and it read one.

**Wrong guesses.** We expected decoding and allocation to matter. Each was about a twentieth. Comparing admission's slots without
branches gained nothing, and was dropped.

**What it means.** By arithmetic, 150,000 tries a second take a fifth to a third of that thread, so applying is not the limit.
