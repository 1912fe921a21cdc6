# Fetching records in stretches

**Problem.** A rebuild fetched each record as a *want*: an entry in a tree, a 20-byte locator in a request, and a
decryption on the vault's thread, with one request under way for each log. That suits a few damaged slots. For 600 million
it puts all the work on one core and waits a round trip for every 4,096 records. We knew from reading it, and did not time it.

**Choice.** New accounts take consecutive slots, so the records of freshly fetched blocks are one range of the file. The
*haul* (`stock/haul.rs`) asks the peer that sent the blocks for that range as raw bytes, four stretches at a time. The
shelf opens and writes them, and each log now has a shelf thread of its own. The haul tries once. Whatever it does not get
becomes a want, so the careful path is still the only one that can give a record up.

**Left in lock-step.** A log still fetches 1 MiB of blocks, then their 11 MB of records, then syncs. That keeps the rule that
a block on the disk vouches for its records, which is also what makes a rebuild resume. The five logs overlap each other.

**Result.** On a busy shared machine, 30 million accounts (4.7 GB) took 16 s over loopback, against 9 s for `cat` and `sync`.
The vault's thread is the limit, at 345 ns an account, about half of it in the ledger's index.
[The journal](figures-of-0.3.0.md) has the figures from separate machines.

**A bug that measuring found.** A restarted box took 80% of its records from other sites. Their links came up before its
neighbour's, and it kept any source that had been useful. It now asks its neighbours again after each round.

**Not done.** The scrub and a lender read through the page cache. The scrub reads 1 MB a second, and records are asked for
too evenly for the cache to matter at full size, so we added no second way to read.
