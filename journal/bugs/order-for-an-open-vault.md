# The simulator demanded that an order open a later closing

This was a fault of the check, and not of a box.

**How it showed.** `hushvault simulate --map world --seed 171` failed with "honest disks and custodians could not reopen".

**Cause.** We traced that seed.

| second | what happens |
|---|---|
| 11.06 | The storm ends. An earlier order has opened era 3, and two boxes are still to be seated. |
| 15.06 | Every log has a leader and a seated majority, but box 3 is not yet seated in two. The simulator has waited its 4 s, and has an order signed all the same. |
| 15.11 | It restarts boxes 1 and 2. Log 1 has begun to seat box 3, and is left with two of its five old voters. Only now is the vault closed. |
| to 15.51 | Boxes 0 and 4 serve on until they miss log 1's leader, beyond the order's copies. They then refuse the order as spent. |

Three of the named incarnations still ran, so the check demanded that the order open the vault. But [an order is for one closing](order-opens-again.md), and a box that has served beyond its copies must refuse it. The real ceremony signs nothing while every log has a leader and a seated majority.

**Fix.** After those restarts the simulator watches which named boxes are ready, in an era before the order's, with a commit beyond its copies. It does not ask for their verdict on the order. If too few others are left, it still waits its full time. If the vault is then closed, one more signing must open it.

**Cost.** None for a box.

**Test.** Seed 171 of `a_worldwide_fleet_keeps_the_promises_under_every_fault`.
