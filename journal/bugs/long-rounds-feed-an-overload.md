# A full box's long rounds kept it full

**Mended.** Once boxes were full they stayed so, after the load had fallen well under their limit. They gave two keys for each that a person got. No guess was miscounted.

**Cause.** A full box took 128 calls at once, however long that took, and a call crosses about four such rounds. Gateways took the box for silent and sent its calls to other sites, and so did phones. Finishes also stood in order for up to 200 ms, which is just long enough for each to be hedged, and too short for any to be refused.

**Fix.** A round is bounded to 8 ms, and a queue serves the newest first behind a call that has waited 50 ms. [The journal](../what-feeds-an-overload.md) has the figures.

**Tests.** `rounds_keep_to_their_time_as_a_box_slows_down_and_speeds_up_again` and `a_burst_of_finishes_leaves_no_queue_in_which_every_later_one_waits`. No test in CI runs the collapse itself, which needs timed load: `workloads/calm-after-overload.toml`.
