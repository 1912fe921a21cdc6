# Filling a fleet, and loading its ledger

**Problem.** At peak's 2,000 a second, enrolling 600 million accounts takes three and a half days.

**Choice.** `hushvault fill` makes a new fleet's secrets, puts them in the stand-in chips that `lay-out` made, and writes the
disks with the ledger's, the shelf's and the journal's own code. The fleet then opens by an ordinary order. A box gained no
call, flag or frame. Writing the format directly would be faster, but the format changed within the hour and this needed
only a few lines.

**Fillers.** A verifier costs a curve operation, so only the workload's accounts get their own, evenly spread through the
files. The rest share one password, but each is sealed under its own name and is checked like any other in a rebuild or scrub.

**Loading.** The five logs load in parallel. At 60 million accounts that is 215 ns of CPU each, of which 47% is inserting
into the index and 21% growing it.

- *Failed:* touching a whole block's index buckets in one tight loop first, so that cache misses overlap. Three runs each:
  13.1 to 13.7 s of CPU without, 13.4 to 14.2 with. We had guessed that it would halve the time. Removed.
- *Rejected:* sizing the tables from the file's length. It saves a fifth at most, and the length is the operator's to choose.

**What a wrong guess costs.** 10 million accounts took 239 MiB, and 1,570 MiB with one wrong try each: 140 bytes more an account,
six times the account itself. We had been watching the 22 bytes. See [docs/performance.md](../docs/performance.md#planning-a-fleet).

**Shards.** Every box grows the same shard of the index at the same moment, so that pause is the whole fleet's. In a copy of the
index at 120 million accounts, one log's share, it took 18 ms (at most 31) with 512 shards and 1.8 ms (3.1) with 4,096, which cost
2% more memory. Runs on separate machines had bad seconds that may come from it, so we went from 512 to 2,048. That is a guess
until they are repeated.
