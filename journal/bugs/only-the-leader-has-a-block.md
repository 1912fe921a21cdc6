# Open: a log stands still if only its leader has a block, and cannot lend it

**How it showed.** In an independent review, seed 987 at five boxes failed with "though a majority survived, not every box got its seat back". Later changes altered that seed's story, and it passes now. The bug was not mended.

**Cause.** Three boxes had committed entries that the other two lacked. Two of the three restarted before the ledger's block for those entries was on their disks, one of them from an old disk.
The third led, and its disk had been edited while it ran. Its memory no longer held the entries, so the two that lagged needed its snapshot, and so that block. They asked for 30 s and never got it.
A replay that read the disks showed that the edit had cut its ledger file from 114 bytes to 44. The leader did not notice, since a box scrubs only a log that commits. One restarted box still had the entries in its journal, but a journal is read only in a reopening.

A box forgets an entry once its *own* disk has the block and 16 MiB of later entries have come (500 bytes in that seed). One damaged disk is enough: the test restarts the other two with their disks as they are.
Those lines are the same at 565bd16, so by reading the bug is older than these fixes.

**What to do.** Restart every box and reopen. In the test that brings back every key and every wrong guess, but only with a second order: the first names the leader's copy, which stands on the lost block.

**Fix.** One was tried, and worked as far as it was tested, but it is not in this code. It changes the frames between boxes, and came when the final checks had begun.
Each Raft frame gets one more index. A follower's says how far its store holds the ledger, and a leader's how far a majority's do. No box forgets an entry beyond the latter. That is about 50 lines of the kernel.

- With it the failing test below passes, as do the kernel's unit tests and the other tests in that file.
- 100 seeds passed in each of four modes at five boxes: plain, `--hostile`, `--tpm` and `--amendments`.
- Seed 987 passes with it on the commit that failed. That proves little, since the seed's story changes before the edit.
- The simulator's whole test suite was started, and cut off for time. Real processes, 45 boxes, the planted bugs and the fuzzers' corpus were not tried, and nobody has attacked it.
- It counts only the incoming voters while seats change. Its cost was not measured: a frame grows by one integer, and every box keeps more in memory while a majority's stores lag.

**Test.** In `crates/sim/src/records/tests.rs`, `a_log_goes_on_if_only_its_leader_had_a_block_and_its_disk_has_lost_it` is expected to fail.
`a_log_goes_on_if_only_its_leader_has_a_block` is the same story without the damage, and passes. So does `a_reopening_brings_back_a_block_that_only_the_leader_had`.
