# A box dropped the record of an entry that it acknowledged while a snapshot waited

**How it showed.** An independent review saw it by reading. A unit test then showed it at the first try. No run of a fleet or of the simulator is known to have lost a key by it.

**Cause.** A box that learns facts from a peer never applies its own entries for them, so it [salvages their records](snapshot-displaces-journal.md). It did so once, when a snapshot was first offered.
But it goes on acknowledging appends while that snapshot waits for its blocks, and a peer's blocks may end beyond the snapshot. An entry that came in between was neither applied nor salvaged, though its commit may have counted on this box.
The box would fetch the record, so the key was lost only if every other copy went first.

**Fix.** Salvage where the ledger skips, in `Files::absorbed`, which every way of learning from a peer passes through. The offer of a snapshot no longer salvages anything.
Salvaging each append while a snapshot waits would have been a second special case, and would have missed blocks that come back from the store after the snapshot has gone.

**Cost.** The entries that are not yet applied are parsed once for each 2 MB of a peer's blocks that name a record, where it was once for each snapshot. A box that rebuilds has no such entries.

**Test.** In [the new store](../the-store.md) a box applies its own entries on its way to a snapshot: `a_box_applies_an_entry_that_it_acknowledged_while_a_snapshot_waited_and_no_rival`, in the kernel.
