# Counts that grow

**Problem.** A box with few accounts took 66 to 70 MiB, and may take no more than release 0.1.0. [Admission's tables](counting-in-one-place.md) wrote all their 48 MiB at the start.

| option | |
|---|---|
| Ask for zeroed pages, and leave them untouched. | Names are hashed, so each one touches another of the 12,288 pages. A try counts six, so 5,000 tries would touch nine in ten. Not built. |
| Smaller tables | With 32 MiB, 4.6% of a million replayed calls were forgotten. |
| Several tables, each eight times the last | It needs no locks, but each look-up reads all of them, and the last is taken at about 270 tries a second. Not built. |
| Double the whole table. | Every call waits while up to 16 MiB are moved. Not built. |
| **Shards of at most 4 KiB, which double one by one** | Chosen. |

A shard doubles when a newcomer's bucket is full of live entries, so nothing is evicted below the full size. At that size the buckets and the rule of eviction are the old ones, and the tests of floods pass unchanged.
A lock for each shard also means that racing threads lose no count.

A shard can split only by bits that it has stored. So a tag grew from 32 bits to 38, at the cost of the clock, which now wraps after three days and not 194.
An entry whose cell nobody has needed for exactly that long counts again for five minutes. No token lasts so long, and an account's entry can at worst lower a rank. Memory is not given back after a flood.

## Figures

Three fleets of three boxes ran at once on a busy machine, once, each with its own release's `hushvault bench` and 2,000 accounts. These are the resident MiB of the smallest and the largest box.

| | idle | after a minute of 100 recoveries a second | after five minutes |
|---|---|---|---|
| release 0.1.0 | 25.0 to 25.1 | 38.3 to 38.7 | 61.6 to 62.6 |
| before | 66.1 to 66.2 | 70.5 to 71.0 | 92.5 to 94.8 |
| **now** | 19.6 to 19.9 | 24.8 to 25.1 | 46.7 to 48.5 |

The build before grew by 28 MiB with its tables already written, so nearly all of today's growth is not theirs either. We did not trace it. What the locks cost was not timed.
