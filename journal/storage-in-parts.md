# Taking the storage apart

**Problem.** One type flushed the ledger, fetched blocks, lent to peers and drove repair, with fifteen fields that any method could touch. Its words were
ours alone: shelf, stock, haul and wants. The journal had no tests of its own.

**Choice.** `core/src/storage/` has one type for each job: writer, block fetch, range fetch, repair, scrub and lender. `Storage` only passes work between
them, and holds the rule that joins them: no block is written while a record of its facts is missing.

We considered one enum of states for a log, such as fetching, flushing and current. But the jobs really do overlap: a box lends while it rebuilds, and repairs
while it flushes. The enum would have been the product of them all.

**Behaviour is the same.** The simulator's fingerprints, over 200 plain seeds, 100 with amendments and two of 45 boxes, did not change.

**What the journal's new tests showed.** We first asserted that a flipped bit anywhere leaves an older copy. That is false for the length of the last frame: if it
grows, the read ends with the file, and the frame still opens. The copy is then the true one, so we changed the claim and not the code.
