# Overloaded boxes said that there was no majority

**How it showed.** In [the storm on many machines](../the-target-at-scale.md#1-the-storm-missed), up to 32,000 apps in 30 s were told `no_majority` with a majority up.

**Cause.** `Vault::takes_part` dismissed all calls after 400 ms without word in four logs, by the clock. A thread that has been without a core for so long polls before it reads its links, so its own lateness was enough.
The simulator shows that. The runs on many machines did not record which test had failed, so there may have been other causes too.

**Fix.** The silence must also have lasted six of the box's own ticks, and missed ticks are not made up. A punctual box has had twelve by then, so it refuses as soon as before.

**Cost.** A box that is cut off and also misses more than half of its ticks refuses later, and after 3 s at the latest.
If so many boxes stall for over half a second that no log has a majority, the rest still say so, which is then true.

**What is left.** After the fix, 57 apps heard it in [one overloaded run](../a-cheaper-storm.md#together), and six in [the storm on the world map](../the-target-again.md). Neither was traced, and no test shows it.
Boxes may really have stalled there, and lost their majority for a moment.

**Tests.** `a_box_whose_own_thread_was_late_does_not_say_that_there_is_no_majority`, and `a_box_that_is_cut_off_refuses_within_half_a_second_even_if_it_misses_every_other_tick`.
