# A leader with a slow record file kept other boxes from their seats

**How it showed.** Each read on one leader's disk took 500 ms, under 70 changes of password a second. A box that came back with an empty disk was not ready after 60 s.
An independent tester found this bug.

**Cause.** A box that rebuilds gives up a superseded record only once its leader has answered. That answer went through the leader's store, behind writes that took minutes, and a busy store gave none.
No single read was slow enough to count as [a hung disk](hung-disk-swallows-calls.md), so the leader kept its log.

**Fix.** If all the records that are asked for are superseded, a box says so from its ledger, and does not go to its store.
A record that is still in force, and that no other box has, is still awaited from the slow leader, which may have the last copy.

**Cost.** A box with a busy store now looks each requested record up in its ledger. That was not measured.

**Test.** `a_leader_whose_store_is_slow_keeps_no_box_from_its_seat`.
