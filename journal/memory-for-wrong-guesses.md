# A wrong guess in 30 bytes

**Problem.** An account's first wrong guess cost a box 140 bytes for good, so 600 million people who each mistype once would need
84 GB more. The aim was 32 bytes, and 128 for a locked account, with try ids of 64 bits, and with every lane blocked for ever
by its final hold.

The 140 were two hash tables that are a third empty on average, each with the account's 12-byte hash and the try's id, and besides
those an allocation, its pointer and the index of the last tally.

## Options

Only the last was built.

| option | why not |
|---|---|
| Tighter tables, one for each log as before | A locked account needs its hash and ten ids, which is 92 bytes. Five lanes cannot each name it in the 36 that are left. |
| Shorter hashes in the lanes | A collision takes a guess from a stranger, and even 7 bytes a lane leave no room for the tables. |
| A lane forgets a hold once it is pardoned | That is a new command and a new rule in the one place where a mistake is an eleventh guess, and it does nothing for locked accounts. |
| Lanes go by the account's slot, with a few bits for every account | It adds 2.5 bytes to all accounts, and slots are used again. |
| **The five ledgers share one packed entry for an account** | chosen |

The rule and the model did not change. The account and each id are stored once, and a lane's hold is four bits that point at one of the
ids. That is 25 bytes for one wrong try, and 106 for ten. The fences moved there too, which makes a deleted account cheap. Entries lie end to end
in buckets of about 512 bytes, and the buckets grow in number one at a time, by linear hashing.

The danger is that a ledger might now depend on how far the other four have come, and so differ from box to box. So each log has a view that
reads and writes only its own part. A test compares those views with five plain tables over 400,000 random edits, and the simulator compares every box's
digest with a replay that applies the logs in another order.

The index of an account's last tally had to go as well. An answer may always wait for a later index, so only the latest 57,344 to 114,688 tallies of a
log are remembered one by one.

## Measured

Resident memory of one box after loading, on one machine, with glibc's allocator: **29.4 bytes** for a first wrong guess (40 million accounts), and
**121.6** for a locked account (10 million). [docs/benchmarking.md](first-runs-at-scale.md#wrong-guesses) has the run of 600 million.

**The price is the load.** We had guessed 0.3 µs for a fact, and it was over 1: each meets a cold pointer, a cold bucket and the allocator.
These are seconds of CPU to load 40 million accounts, half of them mistyped. With no typos it is 8 to 10. The machine was shared and
very busy, so compare only within a row.

| change | without | with | |
|---|---|---|---|
| Touch all of a bucket's cache lines before searching it | 76 | 73 | dropped |
| Huge pages | 76 | 82 | dropped |
| Prefetch the buckets of a whole block of facts | 67, 63 | 72, 64 | dropped |
| Queue the edits, sort them by shard, and prefetch 32 at a time | 82, 83 | 48, 48 | kept; `b48f462` is the code without it |
| Queue 262,144 edits, and not just those of one megabyte of the file | 48, 50 | 43, 43 | dropped: more memory, and a mode for loading |

At 600 million the kept change took the load from 26 minutes of CPU to 19, and from 762 s to 273, though the machine was twice as busy the first time.
In that first run 2.2% of the recoveries failed, most of them dropped by the starved load generator. In the second none did.

A queued tally cannot say that it is the tenth, so a lockout became a fact of its own. A typo now takes about 1.9 µs of CPU to load, with its refund,
where the old tables took about 1 without one. A flat table for accounts with exactly one wrong try might win that back, but would use
up the margin to 32 bytes. Neither would keep a restart short for ten years. That takes a snapshot of the tables, and buckets that are plain bytes suit one.
