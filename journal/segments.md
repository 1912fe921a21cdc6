# Segment files

**The problem.** Every box keeps every account in memory. By earlier measurements one more aged account takes 52 B, a restart takes 30 s at 40 million accounts, and a billion would need about 76 GB. Records that are overwritten in place also caused 20 bugs.
So accounts will move to immutable files, which the box that takes a call reads. This entry is about those files alone: `crates/kernel/src/segments`. No box used them yet. [The store](the-store.md) came next, and took the holes out again.

## The format, and why

| choice | the other options |
|---|---|
| **No index.** Arithmetic gives a hash's page, and a full page spills forward. | A first key for each page takes 12 B for 17 accounts: 0.7 GB for a billion, and 2.1 GB for three. |
| **Each page states its range of keys,** so it proves absence by itself. | A Merkle tree needs a root in the log, and so a command for each merge. An off-the-shelf store detects neither a stale row nor a hidden one. |
| **The key comes from the name and an epoch's key.** The name has the term and index of the cut. | A manifest would have to be committed. |
| **The summary is the first page, and is written after the rest is synced.** | The prototype renamed a finished file. That is two syncs as well, and needs a rename and a length in the kernel's `Disk`, which has a dozen implementations. |
| **Keys are ordered by the hash's first bytes.** | Its last bytes would match the old tables' shards, which helps only a migration under load. But bytes 8 and 9 pick the home log, so a log's keys would have lain in clumps: by arithmetic, pages 4% uneven at three billion. |
| **The id of a finished write is a row of its own,** after its account's. | 999 ids do not fit a page. |
| **The caller plans the size,** from the log. | The prototype summed its inputs, so a box that skipped a merge wrote other bytes, and could borrow no page. |
| **The caller reads for a lookup,** and the kernel decrypts a copy. | Reading in the kernel would allow no batches. Decrypting in place would hand the host plain records. |

**A merge never halts,** since every box makes the same one.

- A page that does not open, or a gap between two pages' ranges, becomes a *hole* with pages of its own. It keeps the rows of newer inputs, drops those of older ones, and names the cut that it lacks. Every lookup there fails.
- A segment with a hole has no filter. Otherwise a host could put that filter into a whole segment of the same name, and hide a tally.
- A head that cannot follow its older one is marked *disputed*, for good, and the older row is kept beside it.

## Figures

`cargo test --release -p hushvault-kernel --lib -- merges_and_lookups --ignored --nocapture`: one partition of a billion accounts, which is 195,000 rows with a record and up to five tallies.
The disk is memory. Each figure is the least of 20 runs on one core of a busy AMD EPYC with VAES.

| | measured | limit |
|---|---|---|
| disk for an account | 238 B | 210 B of row; the target is 260 with young segments and the chain |
| reads for a lookup | 1.008 | 1 |
| CPU for a lookup, without the read | 3.1 µs | 1.8 µs for each page that it opens |
| a merge | 635 MB/s | 1,160 MB/s, to open and seal each page |

So the cipher is over half of both. For one page, `aes-gcm-siv` takes 1.77 µs, AWS-LC's GCM-SIV 1.24, and AWS-LC's plain GCM 0.30.
Plain GCM with the page's number as nonce is unsafe, since boxes with holes seal other bytes under the same name and number. GCM with a nonce derived from the page's text would keep the bytes alike on all boxes, but is a construction of our own.
We kept GCM-SIV. Return to this if merges prove to be what keeps a try from its CPU target: an earlier estimate was 43 µs a try at 500 MB/s.

## Not built yet

Filling a hole from an older segment (a test shows that the rows for it are there), mending one page from a peer, batched reads in the host, and the key of the first epoch.
