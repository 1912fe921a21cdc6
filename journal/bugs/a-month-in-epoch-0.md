# A new fleet spends 30 days under a key that cannot be erased

**Open.** [A review](../epoch-keys-attacked.md) found this bug.

**How it shows.** A new fleet, or one upgraded from 0.1.0, writes under epoch 0's key. That follows from the seed, so whoever gets the seed, in any year, can open copies of those disks.

**Cause.** Only an order begins the first rotation early.

**What is left.** No fix has been tried. The fleet could begin it by itself. Until then, [order it](../../docs/runbook.md#epochs) before anyone enrolls.

**Test.** `a_new_fleet_leaves_epoch_0_with_no_order`, which is expected to fail.
