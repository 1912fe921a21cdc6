# Overloaded boxes say that there is no majority

**Open.**

**How it showed.** In [the storm on many machines](../the-target-at-scale.md#1-the-storm-missed), up to 32,000 apps in 30 s were told `no_majority` with a majority up.

**Cause.** Inferred: `Vault::takes_part` dismisses all calls after 400 ms without word in four logs, and a late thread is enough for that.

**Cost.** Calls are refused for a false reason, and work that was begun is dropped.

**Test.** None yet.
