# Pacing the store

**Problem.** The p99 at size was [472 ms against 183](limit-and-size-at-scale.md#3-large-disks), and a rotation [added 13 to 45%](the-target-again.md#4-a-rotation-and-a-million-deletions). Both targets are 10%. Nobody had traced why.

## Method

```sh
bench/size --dir large --sites 1,1,1 --box-cores 1 --rate-scale 0.1 --scenes rotate --accounts 20000000 --young 0.085 --shared
```

That is three boxes of one core, 80 ms apart, with five more cores for the load, on an AMD EPYC with IFMA. Other work used the same disk. The script was changed to order the rotation in mid-scene, and the boxes to log the time of each job. Waits are of right passwords.

| as in life | unlike life |
|---|---|
| Each core takes as many calls as at peak on 15 boxes of two. | The logs carry a tenth of peak, and so cause a tenth of its cuts. |
| All 20 million accounts have records. Old segments have about 30 MB, and the page cache begins empty. | A log has 32 partitions, not 1,024. |
| The scrub and a rotation go at the same rate at any size. | All three boxes merge at once on one disk, which has their journals too. |

## Where the slowest 1% waited

The work is small, 9% of a core in a rotation. But it came in bursts, from five threads at once and on every box at once, since the log schedules it. So no quorum or hedge could go round it.

| what | its burst | who waited |
|---|---|---|
| folds | 220 ms of CPU in each log | Calls have the stores' priority, and so had a sixth of the core for 1.5 s. Rounds of calls took up to 39 ms, and reads 107. |
| a fold's one sync | 120 to 170 ms | The journal's sync, for up to 124 ms. |
| the slow scrub | a whole segment in each log, at 50 ms each | Calls, even when nothing is merged. |
| listing the folder | 10 ms in each log, with 170 million rows | Calls: in those seconds the p99 was 124 to 165 ms, in place of about 118. |
| removing a segment of the journal | 28 ms | That sync's acknowledgements. |

**Wrong guesses.** We suspected the vault's thread. It already has the higher priority, and none of its turns took over 3.2 ms of CPU, even with 512 partitions a log. And nobody had suspected the scrub, which is slow only on average.

## The design

- **Rests.** After each 256 KiB, a job rests for 16 times the CPU that this took. The five threads' rests add up. Merges, the slow scrub, listings and removals all do so.
- **Leisure.** The rests shrink as a log's merges fall behind. They end at two windows, or an eighth of the backlog's bound, and then merges run as they did before. They end too while a rebuild or a lookup waits behind the job, and after 6 s of any job.
- **Turns.** The logs make long merges one after another.
- **Steady syncs.** A merge that rests syncs after each MiB.

We weighed three other ways, and built none. An idle priority spares no disk, starves merges on a full core, and lets a starved thread hold a lock. One thread for all merges would let them race with repairs of the same file. Staggering in the log's schedule [was tried](epoch-keys.md#figures), and leaves each fold a burst.

## What each part gains

One rotation ran with the parts switched every 13 s, which is one round of folds. The machine was very busy, and this is one run.

| | p99, ms | the journal's longest sync | |
|---|---|---|---|
| none | 4,735 | 44 | |
| rests | 477 | 132 | Five folds at once outlast their 6 s, and end in a burst. |
| and steady syncs | 305 | 13 | |
| and turns | 119 | 10 | |

Three smaller changes were not timed apart: listing in parts, freeing the journal's segment on another thread, and a tick that looks only at partitions with frozen tables.
Before the first and the last of those, 170 million rows, nearly all placeholders, had a p99 of 124 ms when calm and 122 when rotating.

## The result

The large fleet and one of a million accounts ran in turn. The box was `e9f41dbc` with these changes and the logging, but without the mend below. A run was calm for 24 s in the first and last rows and 15 in the others, and then rotated for 36, with its first folds after 13. The checker found no violation.

| p99, ms | a million, calm | 20 million, calm | 20 million, rotating |
|---|---|---|---|
| first | 110.7 | 111.7 | 112.9 |
| second | 113.6 | 114.7 | 115.1 |
| third | 117.7 | 114.5 | 116.0 |
| `e9f41dbc` itself, once, after the first | not run | 123.2 | 198.8 |

**So at this size and load, a rotation adds about 1%, and the size at most 1%.** In the first run no second had a p99 over 116 ms, where the old box had 312. The million rotated once too: that took 31 s, with a p99 of 111.9.

## What it costs, and what is left

- A flush can wait behind a fold for 2 to 4 s. Its entries stay in memory and in the journal meanwhile.
- Five folds take 10 to 16 s, and a rotation asks for five in 12.5. A log that is nearly idle does not count as late, so its rotation may take a quarter longer. That is arithmetic.
- [A rebuilt box could miss a fold](bugs/rebuild-misses-a-fold.md) far more easily, which is mended.
- Before a chip erases a key, the journal's thread lists the folder, once a second until the old files are gone. With a billion accounts that would be 50 ms a time, for about half a minute of each rotation.
- Nothing was run with the logs at full peak or in a storm, and the limit of small boxes was not searched again.
