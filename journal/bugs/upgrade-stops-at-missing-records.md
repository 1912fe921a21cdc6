# An upgrade stops if every box lacks a record from 0.1.0

**Open.** An independent test showed this on real processes. No fix has been tried.

**How it shows.** The first box that is upgraded from 0.2.0 never becomes ready, and the rolling upgrade waits for it.

**Cause.** Peers on 0.2.0 do not answer [its request for those records](different-missing-records.md), and `witnesses` does not take their word that they lack some too.

**Test.** None yet.
