# The ledger is a list of facts that only grows

**Problem.** Raft needs snapshots. At 600 million accounts a ledger is about 13 GB, and a snapshot must not double it, stop
the box, or be sent whole to a box that was down for an hour. An hour at peak changes some 20 million accounts, spread by
hash over every part of any table.

**Options**, weighed on paper before any code. Only the last was built.

| option | why not |
|---|---|
| Write the tables out, with copy-on-write pages | Under a flood every page is dirty within seconds. A delta needs a change index in every row, and there are no bytes to spare. |
| A fuzzy snapshot, and replay over it | Replay must be idempotent against a state that never existed, in the one place where a mistake is an eleventh guess. |
| Keep an hour of log | 33,000 commands a second is about 8 GB an hour, nearly all right passwords that change nothing. |
| **Keep the changes, and never compact them** | chosen |

An account changes a bounded number of times: one enrollment and ten wrong tries. So the list of changes is no larger than
the state, and never needs compacting. It is cut into sealed blocks at the same places on every box, under a fleet key, and
holds only committed facts. There is therefore one valid ledger file in the fleet, and any disk holds a prefix of it.

**What followed.**
- A snapshot is the end of the chain and at most a block of facts.
- Delta transfer, resuming and repair are one request: "the bytes after this offset".
- Splicing cannot be done, since no other valid block exists to splice in.
- The ledger may be ahead of Raft's applied index; it skips entries that it has. That lets a box answer as soon as an entry
  is committed, without waiting for its own disk.
- A restart need not reuse its Raft log, so the prototypes' rules for a reused tail and for disks of other eras fell away.

**The price.** A start replays every fact, rather than mapping a table. Changes of password need a bound for each account.
Sizes and times are in [the figures of 0.3.0](figures-of-0.3.0.md).

**Wrong guesses.** We first meant to erase a slot whenever a fetched fact freed it. After a power cut every box would then
have wiped the slot's next record, which was already on the disk, and all at once. Fetched facts now leave freed slots to
the scrub. We also meant to send a missing record's absence as a plain "no"; a rebuilding box would have asked all 44 peers
for every record ever erased. A peer that is further along now says "superseded".
