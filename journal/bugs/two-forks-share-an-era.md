# A record of an abandoned fork could fill in for a missing one

**How it showed.** An independent review found it by reading, before any release had it. A test of the ledger then showed it. It was not run on processes.

**Cause.** [The mending of missing records](missing-record-spreads.md) believed any older segment of the ledger's own era, since a fork takes a reopening.
But stand-in chips that are put back forget their era, so two forks can have the same. A host could then supply the abandoned fork's record of the same version, with another password and key.

**Fix.** Each opening draws its first term from 2³¹. A segment that is too old to tell is now believed only within 1,024 terms of the first that the ledger remembers.

**Limits.** Two openings come that near once in a million. A box that has missed more elections than that keeps its file, but does not believe it.

**Test.** `a_record_from_another_opening_of_the_same_era_is_not_believed`.
