# The kernel's seven rooms

**The problem.** The kernel had 20 modules at its top, stacked 17 deep. Storage was spread over seven of them, and the rule shared a folder with block parity and a converter. A newcomer could not tell from the names where anything was.

**What was done.** Only paths and visibility changed, before anyone edited the code. A script rewrote the imports, and each planted bug was carried over by a three-way merge.

| room | was |
|---|---|
| `base` | the same |
| `governance` | `charter`, `keys`, `operator` |
| `store` | `store`, `segments`, the blocks' parity, and what a start does with the page cache |
| `ledger` | `ledger`; its blocks, `storage` and the store's worker are in `ledger/saving` |
| `consensus` | `frames`, `disk/journal`, `context`, `consensus` (now `raft`), `replica` |
| `calls` | `calls`, `requests`, `events` |
| `vault` | the same |

| option | why not |
|---|---|
| All storage in one room | A `Ledger` holds its store, and the store's worker loads a `Ledger`. The two rooms would import each other. Now each kind of file has one place: segments, blocks and the journal. |
| A room for the rule alone | Its commands name nearly every part of the ledger, and several of those add methods to `Ledger`. That is a rewrite, and no move. |
| Raft's files at the top of `consensus` | The journal and the replica would then see its private items, and only Raft may make the witness of a commit. |

**What it cost.** A module sees what is private to the modules around it. An independent review found that `ledger/saving`, with 931 more lines, can now reach `put_head`, `Head::learn` and `follow`, though it calls none. The three proof tokens are as private as before, and the test of forgeries shows that. The order of imports is still tested among the rooms and within `consensus`, but no longer within the other rooms.
