# Open: a log stands still if only its leader has a block, and cannot lend it

**How it showed.** In an independent review, seed 987 at five boxes failed with "though a majority survived, not every box got its seat back". Later changes altered that seed's story, and it passes now. The bug was not mended.

**Cause.** Three boxes had committed entries that the other two lacked. Two of the three restarted before the ledger's block for those entries was on their disks, one of them from an old disk.
The third led, and its disk had been edited while it ran. Its memory no longer held the entries, so the two that lagged needed its snapshot, and so that block. They asked for 30 s and never got it.
That the edit had destroyed the block is an inference. The leader did not notice, since a box scrubs only a log that commits. One restarted box still had the entries in its journal, but a journal is read only in a reopening.

Nothing was lost or answered wrongly in that run. A reopening should bring the log back, which was not tried.

**Fix.** None was tried. A leader could keep its entries until a majority has their blocks, or write a block again from its own journal.

**Test.** None yet. The simulator fails whenever a seed meets it.
