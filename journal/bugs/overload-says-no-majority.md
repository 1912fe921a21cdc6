# Overloaded boxes said that there was no majority

**How it showed.** In [the storm on many machines](../the-target-at-scale.md#1-the-storm-missed), up to 32,000 apps in 30 s were told `no_majority` with a majority up.

**Cause.** `Vault::takes_part` dismissed all calls after 400 ms without word in four logs, by the clock. A thread that has been without a core for so long polls before it reads its links, so its own lateness was enough.
The simulator shows that. The runs on many machines did not record which test had failed, so there may have been other causes too.

**Fix.** The silence must also have lasted six of the box's own ticks, and missed ticks are not made up. A punctual box has had twelve by then, so it refuses as soon as before.

**Cost.** A box that is cut off and also misses more than half of its ticks refuses later, and after 3 s at the latest.
If so many boxes stall for over half a second that no log has a majority, the rest still say so, which is then true.

**Tests.** `a_box_whose_own_thread_was_late_does_not_say_that_there_is_no_majority`, and `a_box_that_is_cut_off_refuses_within_half_a_second_even_if_it_misses_every_other_tick`.

## What was left

After that fix, 57 apps heard it in [one overloaded run](../a-cheaper-storm.md#together), and six in [the storm on the world map](../the-target-again.md). Those runs kept no trace, so we listed every path by reading.

| who said it | with a majority up |
|---|---|
| a box, whenever it did not serve | It was starting, catching up, rebuilding or about to lose its seat. Or its disk, its merges, its links or its own thread were behind. Or it lacked a key, or one log had no leader. |
| a gateway, once six boxes had said so of one call | A site's disks had stalled together. |
| a gateway, if no box that answered pings served | Its own box was catching up, and the distant ones, or the gateway itself, were 75 ms late. |
| a phone | [It took a slow site for a silent one, and never let a site take its word back.](own-stack-hears-no-majority.md) |

**Fix.** A box that cannot serve now says whether it hears a majority (`Room::Unready`). A gateway passes on no box's refusal. It says `no_majority` in one place, `Boxes::why_not`,
and only if no box that it has heard in the last 400 ms tells of a majority. Otherwise it says `no_box`, or `overload` as before.

**The limit.** Nobody can tell a majority that has stopped from one that is late, and promise 6 wants a prompt refusal. So if every box that has a majority is silent towards a gateway for 400 ms, while one that has none answers, that gateway still says so.
The app hears it only if no other site then shows that it serves.

**Tests.** `nobody_hears_of_no_majority_while_any_box_tells_of_one`, `a_box_that_starts_while_the_others_are_late_is_believed_only_after_400_ms`, and the simulator's `a_box_that_returns_tells_of_the_majority_before_it_serves_and_no_longer_once_cut_off`.
