# A frame on a detour could be passed on again and again

**How it showed.** `simulate --boxes 15 --seed 7500001 --hostile` ran for minutes without ending, and took 800 MB. Its frames multiplied.
An independent review found this bug.

**Cause.** A box passed on any detour that was not for itself, also one that had been passed on before. Hosts that repeated frames, and fed their own back, kept ever more copies going round. Honest hosts never do that.

**Fix.** A box passes a frame on only if it comes from the box that the detour names as its first.

**Cost.** None that we know of. No format changed.

**Test.** `a_frame_on_a_detour_is_passed_on_only_as_it_comes_from_its_first_box`. The seed is kept, and now takes seconds.
