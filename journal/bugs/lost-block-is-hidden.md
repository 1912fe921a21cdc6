# `fleet status` hid a ledger block that was on no box

**How it showed.** The same block was damaged on all five boxes, beneath their saved tables. `fleet status` said `ready`, and `fleet restart` ran a command that emptied a disk. That box never came back.
An independent tester of the operator's tools found it.

**Cause.** A box is whole once every peer has denied what it lacks. The tools then showed lost records, but never read `damaged_ledger_bytes`. Unlike a lost record, a lost block keeps every empty disk from its seat.

**Fix.** `fleet status` names the block, both while a box still asks for it and once all have denied it. After that `fleet restart` runs no command, unless it is given `--despite-warnings`.

**Cost.** An upgrade of such a fleet needs that option, and so does one in which a host lies about a lost block. `--json` has the new field `lost_block`. The block itself comes back only from an old image.

**Test.** In [the new store](../the-store.md) a box writes a lost block again from memory, and is not whole until then, so the bar on restarts has gone with its two tests. See `blocks_that_rot_on_every_running_box_are_written_again_and_outlast_a_power_cut`.

**Review.** An independent tester crashed the one box that knew of the block, while `fleet restart` was waiting, and the command then ran. So a run now ends as soon as it hears of a lost block, which the same test demands.
A run that begins while no box knows of the block cannot tell.
A second tester found that the command also ran while a box was away, since the block did not yet count as lost. A third crashed the box that lacked it. So a run ends as soon as any box lacks a block, even one that a peer would soon supply.
