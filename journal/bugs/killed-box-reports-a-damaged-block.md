# A killed box reported a damaged block, which it had removed itself

**How it showed.** In [the storms on many machines](../the-target-at-scale.md#what-else-went-wrong), most killed boxes logged a damaged block at their start. Nothing had touched their disks. They were killed 2 s into the load; at peak, boxes that were killed after 31 s said nothing.

**Cause.** A ledger from `fill` begins with one block that spans no entry, and says that the chain begins there. A chain that was needed after some index let go of every block that *ended* by it, and so of that one, at the first step of a sweep, 35 s after opening. Until the log was a window of 1,040 entries further, a start then found no complete ledger, and began from nothing.
By reading, a disk of 0.1.0 gets such a block too, if its journal shows no committed entry beside its ledger's last and no older block is of that term. A fleet that was founded empty never has one.

**What could be lost.** Everything, if every box restarted in that time. Three boxes served for 56 s, and were then all killed and reopened, once for each row:

| fleet | calls a second | before | after the fix |
|---|---|---|---|
| from `fill` | 5 | all 15 ledgers "damaged"; **the vault stayed closed** | reopened, and all 271 keys came back |
| founded empty | 5 | reopened, and all 271 keys came back | not run |
| founded empty | 530 | reopened, and all 23,258 keys came back | not run |

Wrong guesses were a block torn by the kill, and a split of partitions in the storm. But all six boxes of a run named as many logs, so the cause lay in the logs' state.

**Fix.** A block that spans no entry stays while the entries after it are needed (`Chain::expiry`). That is one small file for a while longer.

A box still says the same of a block that a kill has really cut short, or of a peer's chain that it had only partly fetched. It had relied on neither.

**Test.** `a_ledger_that_began_with_its_rows_in_segments_restarts_whole_after_each_of_its_first_entries`.
