# A box that was long away may not use the last copy that it has

**Open.** An independent review found this bug by reading.

**How it shows.** It matters only once every other copy is lost. A box that was away for longer than peers keep their chain drops entries that are only in its journal, if its chain has a gap before them. And after the upgrade from 0.1.0, a box that missed a reopening or 1,024 elections disbelieves its good copy of a missing record.

**Cause.** [The store](../the-store.md) cannot apply entries across a gap, and [an old copy might be of another history](two-forks-share-an-era.md).

**What is left.** No fix has been tried.

**Test.** None. Neither has been reproduced. One try at the first showed nothing.
