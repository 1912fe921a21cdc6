# A new chip for a stopped box made its last copy unreadable

**How it showed.** An independent tester found it, before any release had it. One box of three was stopped to be moved, and one page went bad on both others. `new-chip` was accepted, and 20 s later the stopped box's sound disk opened nowhere.

**Cause.** Two of our fixes met. A box that is down may be retired though all others lack a page, since it could otherwise never be replaced. That relied on a lacking page stalling the rotation. But [it no longer did](lost-page-stalls-a-rotation.md) once every *seated* box lacked it, and a retirement begins a rotation.

**Fix.** A box with a hole does not let an epoch be dropped that a retired chip had. Custodians give the records up by ordering a rotation after the retirement. `fleet status` names both ways.
We dropped refusing the retirement: a dead box would keep its seat for ever.

**Cost.** With a page lost, a stolen box's epoch stays until that second order, even if the page was lost before.

**Test.** `a_retirement_drops_no_epoch_while_a_page_is_lacking_until_custodians_order_a_rotation` and `a_removal_drops_no_epoch_while_a_page_is_lacking_either`. The first fix missed the removal of a seat, with which the next tester lost keys again.

**Still open.** That tester also retired a box that had missed a whole rotation. The others had dropped its epoch before the page went bad, so only the retired chip had the key. To start that box again, in place of the order, loses nothing.
No attempt has been built. The boxes could refuse such a retirement until custodians have given the records up by a rotation. `a_box_that_missed_a_rotation_is_not_retired_with_the_last_copy` is expected to fail.
