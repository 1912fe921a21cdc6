# A box that has restarted into a closed vault keeps its journal

**How it showed.** It is what [an earlier fix](journal-keeps-erased-records.md#a-box-that-was-cut-off) left. In the simulator, such a box has the same journal after eleven minutes. So a record that was written in the last ten minutes of service, and then erased, stays in it until the vault is reopened. It is never served.

**Cause.** A new journal begins from the logs that the box holds in memory, and a start holds none. The old journal is the copy that a reopening needs.

**Still open.** Nothing was built. Alone, the box cannot tell which of those entries were committed, and so whether the erasure stands. To drop or blank the record on a guess could lose a key.

One more design was weighed, and not built. A purge flushes first, so the box's own blocks often show the erasure, and a new journal could leave out the entries that they hold. But a ledger is believed only once a log has committed its last entry, and those entries are the only copy if a block turns out to be damaged.

**No proof bars a fix,** if the box has the erasure in its own journal. It could blank the record there, since an order that takes its copy takes the erasure too. But under another box's copy it may keep the earlier entry and lose the later. It would then hold [a blank with no erasure](blank-outlives-a-rollback.md), which no box can yet detect, and this time for a key that its owner was never told had gone. So that bug must be mended first.

**Test.** `a_box_that_has_restarted_into_a_closed_vault_renews_its_journal` is expected to fail.
