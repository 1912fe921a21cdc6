# Everyone stopped when only one site reached the others

**How it showed.** With all links cut but one site's, no call was served for 1.5 to 2 s. Hundreds of apps were told `no_majority`, though every box was connected through the hub.

**Cause.** A silent link counted as sound for 1.6 s, and no frame went round it before then. Four logs lost their majorities, and a box that hears only one log takes itself to be cut off.

**Fix.** [A bypass opens within a fifth of a second,](../bypasses.md) from format 7 on.

**Test.** `the_fleet_goes_on_when_only_one_site_reaches_the_others`.
