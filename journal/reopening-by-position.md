# A reopening names positions, and moves no copy

**Problem.** In the starting design every box fetches each named copy, checks its hash, and starts the new era from it. That
is a second transfer protocol, used only on the worst day, which sends up to 32 MB from one box to 44.

**Options.**
1. As designed.
2. Apply the copy's tail to the ledger at once, and start the era from a snapshot. This is unsafe. A box that did so and died
   would hold ledger blocks that a later order, from a shorter copy, never commits, and ledger files would fork.
3. **The order names only a position for each log.** A chip compares its marks with it and needs no copy. A box that has 23
   acceptances and a copy at that position takes it as its log, tail uncommitted, and stands for election. Everyone else is
   an empty voter and is filled by ordinary Raft.

We chose 3. Term and index identify a log's whole history, so a hash adds nothing, and an order that names a position nobody
has opens nothing. It needs one extra rule: empty voters vote for anyone, so a node may stand only if it opened the copy
itself or holds an entry of the new era. The [model](model.md) gives a counterexample without that rule, and another if
accepting an order resets a node that is already in its era.

Founding uses the same path. It only makes the secrets, and the first opening is an order for era 1 on empty logs. So the
code for the worst day runs in every test. 45 boxes are founded and seated in 1.3 to 2.4 s.

**What failed.** We assumed that the holder of the freshest copy would always accept the order. The simulator found fleets
that stayed closed because it could not: see [bugs-found-by-simulation.md](bugs-found-by-simulation.md).
