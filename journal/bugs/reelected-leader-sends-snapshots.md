# A leader that was elected again started its followers from the first entry

**How it showed.** Only once [new leaders waited for distant followers](refusals-with-a-majority.md): a box that led for a second time sent snapshots to followers that were three entries behind.

**Cause.** Its host kept the relays' routes from the earlier term. It dropped them at the first tick, and had Raft send again all that those followers had not acknowledged. To a new leader, that is the whole log.
Until then, Raft's refusal to send a snapshot to a follower that it has not heard had hidden this.

**Fix.** Each term begins with no routes.

**Cost.** None.

**Test.** `a_proposal_that_a_host_has_kept_commits_only_in_its_own_era` elects a leader twice, in a fleet that takes no snapshots.
