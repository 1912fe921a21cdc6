# The store's last targets

**Problem.** Three of [the store's](the-store.md) targets were missed. A box with few accounts took [100 MiB, where 0.1.0 took 86](final-timings.md). [A wiped site got 130 MB/s a box, and one restart took 10.5 s](limit-and-size-at-scale.md#3-large-disks).

*Before* is `e9f41dbc`. No build had link-time optimisation. Unless a line says otherwise, runs had cores of their own on a busy Zen 5, whose memory and disk other work shared.

## Memory with few accounts

The command is that of [a tenth of peak](final-timings.md#a-tenth-of-peak-with-real-phones), on eight cores. `heaptrack` put the heap's peak at 84 MiB:

| held by | MiB | change |
|---|---|---|
| Raft's entries, kept for followers that lag | 31 | at most 1,024 spare ones in each log |
| a new journal's first write, three times over | 15 | twice |
| the tables of rows | 11 | |
| the window's blocks, which can be written again from memory | 11 | a third of it was unused room |
| the feed of events; admission's counts | 4; 4 | |
| a dialer for each of 255 possible seats | 1.6 | made once its seat has an address |

| the largest box, MiB | |
|---|---|
| 0.1.0 | 87 |
| before, with one box under `heaptrack` | 95 |
| without the three needless copies | 88 |
| and with the bound on entries | **73** |
| and with jemalloc and other later work, twice | **84, 84** |

The 16 MB of entries in each log were sized for the old store, in which a snapshot was dear. Now it takes about a second. The price is that a busy box which is cut off for over 12 s takes one, and so has a gap in its feed.
We did not drop the window's blocks. They mend a block that rots on every box of a quiet fleet.

**These runs last a minute.** Under lasting load, by their bounds, the feed grows to 80 MB, the counts to 48 and the last tallies to 31, while 0.1.0 gains only 50 MB of entries. So after hours the new box would still be the larger. That was not run.

## A wiped site

Neither cores nor disks held it back. **Each file had one request on its way,** so a log moved at most ten times 512 KiB in a round trip, and paid further trips for each file's name and first page.
All ten files then came at once, and later than the 4 s that neighbours wait for an importer. By reading, a lender also fell silent once all its logs had 64 jobs, which its own rebuild could cause.

Now a file has four requests, the oldest file is served first, 28 blocks come at once, and each log's store has its own bound. A survey also no longer tries each missing page by itself. These were not timed apart.

| limit for one box | MB/s |
|---|---|
| two cores: at most 2 s of CPU for each GB, by a profile, with lending to neighbours | 1,000 |
| the requests of five logs, over 80 ms | 1,300; it was 330 |
| one link of 80 ms, with Linux's usual buffers | 25 to 50 |
| four such links for each importer, which in a site of three fetches two logs of five | 250 to 500 |
| `rebuild_mb_s` | 250 |

So the setting is now the limit. We kept it, since it is what spares the lenders.

A quiet Zen 3 with 32 cores ran `bench/size --sites 3,3,3,3,3 --scenes wipe-site --cores 2 --rate-scale 1`, the builds in turn. A box had 16 million accounts with records, which is 4.1 GB. The load lasted for the first 21 s.

| | before | now |
|---|---|---|
| MB/s for each box, from the kill until all three were ready | 128; 109; 141 | **208; 250; 248** |
| a rebuilding box's memory, MB | 910 to 1,160 | 490 to 660 |
| p99 | its load did not start; 13% failed; 7.0 s | 15% failed; 5.4 s; 304 ms |

**That machine could not carry peak.** The generator was seconds late in all but the last run, so those waits say nothing.
With seven boxes at 15% of peak, the two other sites' worst p99 were 173 and 161 ms before, at 70 MB/s. Now they were 137 and 137 at 243 MB/s, and 197 and 174 at 246. That shows no harm, and excludes no small one.

The files were in memory, and the delay was the boxes' own, so neither a disk nor TCP's window had a part. The throttle's burst of 3 s flatters so short a run, and the start costs it about one. It has not run on separate machines since.

## From a kill to a vote

A box had 340 million rows in 8.9 GB. It had the 5,120 partitions and the 1.3 GB of blocks of three billion accounts, but filters for only 41 million, which is a sixth. It started on two cores, with an empty page cache.

**The cause was a shortcut that worked only on a new fill.** A replay passes over rows that segments have, but only while a table is empty. Once a box had dropped its oldest block, its first one lay beyond a gap, and was learnt in full.
That put a row into nearly every table, so it replayed twice the rows.

| a lone box, the builds in turn | loading, s | user CPU, s |
|---|---|---|
| before | 5.7, 6.5, 5.3 | 8.4, 9.7, 7.9 |
| rows are indexed where they lie, and blocks are checked | 4.5, 5.3, 4.5 | 6.5, 7.7, 6.7 |
| and a table's last chunk is kept apart, and each partition's reach is found once | 5.1, 5.0, 5.0 | 7.0, 6.8, 6.7 |
| and the shortcut works after a gap, and rows go through 32 trays | 3.1, 3.4, 3.7 | 3.7, 4.0, 4.2 |
| the same, later | 3.3, 3.4, 3.1 | 3.5, 3.4, 3.5 |
| **beside it, without the trays** | **3.0, 3.1, 2.8** | 3.3, 3.7, 2.9 |

**A wrong guess.** The profile blamed appending to 1,024 tables by turns, so we sorted rows in two steps, in "Sort a replay's rows into trays…". That gained nothing, and is gone.

With three boxes at a tenth of peak, a killed box voted after **4.3, 3.9 and 4.8 s,** against 6.0, 5.7 and 6.8 before. Full filters would add a sixth to the bytes that it reads. Nearly half of the CPU is now the system's.

## The two stores

The old store's last commit is `d1fe11c1`, and `92395f86` replaced it. Its last release is 0.1.0, which is `aa270df3`.

| | old | new |
|---|---|---|
| memory with a billion aged accounts | 76 GB, by arithmetic | [1.4 GB](a-billion-accounts.md) |
| a restart | 30 s with 40 million | 4 to 5 s |
| a wiped site, MB/s a box | 63 | 208 to 250 |
| boxes' µs a try, with cold records | 577, 633, 621 | 506, 541, 575 |

That last row is 0.1.0 and today's box in turn: three boxes with 1.5 million accounts at 15% of peak, whose files were dropped from the page cache four times a second. It includes every other gain since.
[The store by itself](a-billion-accounts.md#all-runs) cost 6% more, within a larger noise.

**Wear** had been arithmetic. The benchmark `bytes_written_for_each_cut` takes one partition of full size through two folds. Each cut wrote 5.3 MB of files with a billion accounts, and 8.9 with three, where we had reckoned 4.1 and 6.9.

| PB in ten years | a billion | three |
|---|---|---|
| 70 days of peak, at [29 cuts a second](the-store.md#figures) | 0.9 | 1.6 |
| a sweep every 20 hours | 1.1 | 3.2 |
| the journal, at [1.1 MB/s](a-billion-accounts.md#the-targets) | 0.35 | 0.35 |
| all, of the 7 that a drive bears | **2.4** | **5.1** |

The file system's own writes and the drive's are not counted.

## What must not get weaker

A star marks a test that was missing.

| | test |
|---|---|
| no stale or swapped page is believed | `a_file_opens_only_under_its_own_name`, `no_file_of_an_abandoned_fork_is_used_whether_it_is_offered_or_found_at_a_start` |
| nor a missing or spliced one | `whatever_files_are_gone_a_start_gives_an_earlier_ledger_or_gaps_and_never_a_wrong_row`, `no_splice_of_pages_drops_a_row_from_a_lookup_or_a_merge` |
| a failed read is no absence | `a_read_that_fails_asks_nothing_of_the_vault` |
| a slow or damaged disk delays only its own box | `a_box_whose_disk_hangs_says_so_and_takes_no_calls`, `a_slow_and_damaged_disk_delays_no_other_boxs_calls` \* |
| a bare majority serves while some rebuild | `a_bare_majority_serves_while_two_of_its_three_boxes_rebuild`, which has five boxes and not 45 |
| one bad row stops no box | `a_row_that_cannot_follow_its_older_one_is_disputed_for_good_and_both_are_kept`, `a_malformed_page_with_a_true_seal_counts_as_damaged` \* |
| aimed accounts cost bounded time and memory | `accounts_that_are_aimed_at_one_page_cost_the_logarithm_of_their_number`, `accounts_that_are_aimed_at_one_partition_cost_no_more_memory_or_replay_than_two_laps` \* |
| a full disk loses nothing | `boxes_whose_disks_all_fill_keep_their_votes_and_go_on_once_there_is_room` |
| no read depends on the password | `a_finish_reads_nothing_after_four_wrong_tries_and_otherwise_one_extent_whatever_its_password` |
| no growth with history | `the_disk_does_not_grow_with_history` \*. An account's older writes do keep 22 bytes each, until it is closed |
