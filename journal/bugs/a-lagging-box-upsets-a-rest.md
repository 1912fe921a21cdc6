# A copy of a recovery at a lagging box ended its rest

**How it showed.** In the [model of rests](../../crates/check/tests/rivals/rests.rs), when it was first written. No run of a fleet has shown it.

**Cause.** A box named the versions for which writes should rest, by its own ledger. If it lagged by two writes, its copy of a `finish` replaced the recovery's request with one for versions that were gone.
The next write then went ahead, and the recovery could use up its four `finish`es. Such copies could also renew one version's rest several times.

**Fix.** The home log takes the version from its own head, when it applies the request.

**Cost.** If a request commits after the next write has begun, and its phone has left, writes rest for one later version.

**The model** has two phones, six versions and 203,116 states. It shows that a recovery wins within four `finish`es, and that writes sit out a rest only for a phone that has left, at most twice a version. It finds each of five planted flaws.
It assumes that a phone which stays is quicker than the rest's limit, and that its request commits before the next write has settled.

**Test.** `a_copy_of_a_recovery_at_a_box_that_lags_does_not_end_its_rest`.
