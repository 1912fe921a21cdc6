# A new fleet spent 30 days under a key that cannot be erased

[A review](../epoch-keys-attacked.md) found this bug.

**How it shows.** A new fleet, or one upgraded from 0.1.0, writes under epoch 0's key. That follows from the seed, so whoever gets the seed, in any year, can open copies of those disks.

**Cause.** Only an order begins the first rotation early.

**Fix.** In format 6 the leader of log 0 begins it once it has served for nine minutes without a break. An upgraded fleet waits for that format, since a box of 0.2.0 [can pass for whole in a rotation](denials-make-a-box-whole.md).

To begin at once was dropped. Founding boxes may still be joining, every fleet from `up` would spend its first 40 s in a hurried sweep, and scripts that count from epoch 0 would break. So whoever enrolls in the first nine minutes is still written under epoch 0, and hosts that keep interrupting the service can stretch that to the month. `fleet status` shows the epoch.

We first counted the minutes in steps of the sweep. The simulator's tests hurry those, and began rotations that they did not mean.

**Cost.** One more rewrite of every disk, soon after the switch to format 6 if the fleet has never rotated.

**Test.** `a_new_fleet_leaves_epoch_0_with_no_order`. As an expected failure it waited one minute for the rotation to begin. It now waits ten for the switch, with a real fleet's `block_facts`.
