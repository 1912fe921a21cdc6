# A box whose merges were late stopped before it had handed over

**How it showed.** In a seed of the simulator, on TPMs and with amendments, a box that was told to stop said after 0.1 s that it could. It still led a log.

**Cause.** A box that does not serve was taken to have nothing to hand over. But one whose ledger waits a moment for its merges does not serve, and still leads.

**Fix.** Only a box that has halted, is cut off or lacks a seat may stop at once.

**Test.** `a_box_that_waits_for_its_store_may_not_stop_while_it_leads`.
