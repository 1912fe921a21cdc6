# Memory that stayed after a fault

**Problem.** In the [soak](soak.md) on 45 machines the largest box went from 236 to 409 MiB, where 394 were allowed, and the largest gateway from 70 to 137,
where 104 were.

## The cause

We killed every box and gateway of a small fleet under load, and had each process log glibc's `mallinfo2` every two seconds. Nothing leaked.

| MiB, long after the outage | in use on the heap | free, and still resident |
|---|---|---|
| a gateway; before the outage | 3 to 10; 3 | 23 to 40; 4 |
| a box; before the outage | as its logs and ledger explain | 33 to 50; 10 to 19 |

glibc gives each thread a heap, and keeps the most that it ever held. In a gateway that is the crowd after an outage, when waiting phones turn to HTTPS and
each takes about 10 kB. Its maps and link buffers did not shrink either. In a box the free memory appears in the first seconds after a restart, when the journal
is read for the reopening. Freeing a large block also raises the size below which glibc keeps the end of a heap, up to 64 MiB for each thread.

## Options

The first two columns are the largest of 15 boxes and of 5 gateways at 12,000 calls a second, before and after an outage, a pause, a wipe and a cut. The machine
was disturbed, so the waits say nothing. The last is a box with 20 million accounts, half of them mistyped. All are in MiB.

| option | box | gateway | the large box |
|---|---|---|---|
| as it was, one run | 124, then 145 | 72, then 89 | 747 |
| mimalloc, three runs; the commit "Give freed memory back with mimalloc" has it | 156, then 150 to 159 | 74, then 91 to 94 | 881 |
| jemalloc, which also needs `make` to build | | | 874 |
| **fixed thresholds for glibc, one run** | 116, then 127 | 72, then 91 | 734, with trims |
| **`malloc_trim`**, on three boxes | no gain without the thresholds | 71, then 69; 73, then 90 without | a trim stalls it for 3 ms |

mimalloc would have passed the check, but only by starting larger. It costs the ledger 18%, and a gateway's idle threads kept their pages all the same.

So a box runs with two of glibc's thresholds fixed at 1 MiB, by `GLIBC_TUNABLES` in its unit, in `up` and in the rehearsal. That adds no code to a box. It is
not trimmed, since by arithmetic each trim would stall a box with 600 million accounts for 100 ms. A gateway shrinks its maps and buffers, and calls `malloc_trim`
every five seconds. That takes `unsafe`, which no box runs.

**Not solved.** Holes in the middle of a box's heaps stay resident until they are used again. They are bounded by the calls that a box may have under way.

## On 45 machines again

The same soak, with the same limits. No run broke a promise.

| KiB | the largest box | its limit | the largest gateway | its limit | the reopening | calls that failed, none of them owed |
|---|---|---|---|---|---|---|
| about `1d98d14`, with a phone's link left on by mistake | 241,212, then **509,492** | 401,368 | 73,496, then 82,440 | 108,254 | 3.7 s | 0 |
| about `b71f713` | 237,568, then 360,264 | 397,063 | 72,388, then 84,216 | 106,869 | **7.5 s** | **9,520** |
| `2c654fc` | 237,060, then 357,060 | 396,798 | 71,704, then 83,464 | 106,014 | 2.8 s | 0 |

**The first run failed.** One box rose by 290 MiB in the second after the reopening, in which it led a log and sent 350 MB. At that commit an older copy of a log
opened only on a snapshot, so nearly every follower was sent the whole journal. That was [a bug of its own](abandoned-forks.md), and was mended in `6d7cadc`.

**A wrong guess.** We first blamed the pacing, which gives a full window to all who keep up with the commit, and narrowed it in `b71f713`. In the second run the leaders sent under 10 MB, so it had
nothing to do. In a unit test it also made the first commit after lost appends take 820 ms in place of 220. It was taken back.

**The second run found something else.** Only two boxes had the named copy of log 2. They were 35th and 40th in its succession, and waited five seconds for the turns of boxes that could never stand.
After a reopening, a box that has not said how long its log is now counts as last.
