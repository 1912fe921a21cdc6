# An app hears that the vault has no majority, though it has one

**Open in part.**

**How it showed.** On the world map, with two of five sites cut off, 81 apps were told `no_majority`, 1.8 s into their calls. All those calls succeeded.

**Causes.**

1. The app was given the gravest reason that its call had met, even while a connected site was working on it.
2. A phone leaves one cut site for the other, which has yet to notice, and waits there until its probe at 1.7 s. That looks just like a lost majority, which must be told within 2 s. In virtual time the same order of events gives the same 1.8 s.

**Fix,** of the first. For 1.5 s after a site has taken the call, the app hears only `no_answer`, unless that site says `no_majority` too, or three do.
We took that for the whole cause, but the same run then told 81 apps again.

**Cost.** A false message, and a wait of 2.1 s.

**Test.** `an_app_hears_of_no_lost_majority_while_a_connected_site_has_its_call` for the first. `an_app_hears_of_no_lost_majority_when_a_second_cut_site_notices_late` is expected to fail, and [this run](../sites-that-fail.md) shows it on processes.
