# After an outage, all boxes saved their tables at once

**How it showed.** A vault stayed closed for longer than a round of turns. When it reopened, all five boxes stopped taking calls together, to save their tables.
By an earlier estimate, that is a minute or two without service at full size.
An independent review found this bug.

**Cause.** A box whose turn had come waited until it served, and all began to serve at the same moment.

**Fix.** A turn can begin only within 3 s of its time. A box that misses it waits for the same turn in a later round. That also covers a fleet that was paused as a whole,
whose boxes may still seem to serve when they wake.

**Cost.** A missed turn delays a saving by a round, which is 80 minutes on 45 boxes. A restart in that time replays more of the ledger.

**Test.** In [the new store](../the-store.md) no box saves tables. Its sweeps have `upkeep_that_fell_due_while_the_vault_was_closed_takes_no_box_out_of_service`, on processes.

**Review.** An independent review read the turns, and watched five boxes on processes begin to save over 24 s after an outage. It found no flaw.
