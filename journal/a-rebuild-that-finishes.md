# A rebuild that finishes

**Problem.** On 45 machines a wiped site got 12 MB a second for each box, and never reached its records (an earlier measurement). The pace was set to 100.

## Why

`bench/rebuild` showed the same on one shared machine, with 20 million accounts that had no records, and 80 ms between sites. These are single runs.

| wiped boxes | took | MB/s | the vault's thread was busy |
|---|---|---|---|
| nine | 24.9 s | 10.5 | 10.8 s |
| one | 13.4 s | 19.6 | 10.0 s |
| nine, after the mend | 7.0 s | 37.7 | 1.1 s |

So the pace never came into it. There were two causes of about the same size.

- **One thread learned the facts of all five logs.** An account is 13 bytes of ledger and half a microsecond of waiting for memory, which makes 26 MB a second at best.
- **Everything waited in line.** A log asked for 1 MiB, learned it, synced it, and only then asked for more. Before each request the importer also asked all
  eight neighbours again, each of which was busy with the first cause. The earlier trial had three neighbours.

## The mend

The ledger is *lent* to its log's store thread, which absorbs the blocks. What stays behind knows the ledger's position and charter, and panics if it is asked
to rule. The next blocks travel meanwhile, 2 MiB at a time, and the importer asks its neighbours again only every 4 s. We weighed batching the inserts on one thread
instead, and did not build it: it would not help the wrong guesses, which cost more, and the vault's thread would still stall.

Records had [two fetchers](fetching-in-stretches.md), a quick one for ranges and a careful one for single records. Now one asks for batches, and the store opens
them. A request names each record in about 25 bytes, which is a seventh of the reply. The journal, the ledger and the saved tables now share one kind of chain, too.

The estimate went by ledger bytes alone, and so was blind to records that were still to come. A tip now counts its records.

An idle machine with 32 cores; five of eleven boxes wiped; 45 million accounts and 6 million records; old and new in turn:

| | MB/s for each box | the vault's thread | after 11 s, it said and it was |
|---|---|---|---|
| `774ed41` | 26, 35, 38 | 20 to 30 s | 34 and 50, 25 and 35, 20 and 31 s |
| `fa07969` | **80, 64, 64** | 5 to 6 s | 11 and 9, 11 and 14, 11 and 14 s |

On a machine with two to three times as much work as cores, a similar run went from 15, 16 and 17 MB a second to 25, 69 and 52. There the estimate was up to
three times too long, since it assumes that the last twenty seconds go on.

[rebuild.toml](../workloads/rebuild.toml) ran once on loopback, with ten boxes, 30 million accounts, 3% of peak and a pace of 7 MB a second. The estimate stayed within 22% for 108 s, while
another site died. The rebuilt boxes then made the majority. No call failed, and the checker found no violation in 358,000.

## On 45 machines: it finishes, at two thirds of the target

In rebuild.toml no majority was left when the third site died, and every call failed. Each box was whole after 288 s, which is 39 MB a second, and about 31 while the load lasted. The rebuilding boxes were out of CPU:
their store threads took 2.8 of four cores, and 0.3 was idle. A ledger costs as much to fetch as to replay, and replay alone took 71 to 171 s on these machines. So more pace or more sources would not help.
Sending the saved tables in place of the blocks would avoid that work, and was what we meant to try next. [Cheaper work](indexing-in-batches.md) was enough.

Two attempts before it measured nothing. In one the rehearsal founded the fleet before the ledgers had loaded, and in the other two machines were lost.
