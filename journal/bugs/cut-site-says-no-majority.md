# An app heard that the vault had no majority, though it had one

**How it showed.** On the world map, with two of five sites cut off, 81 apps in 22 s were told `no_majority`. All their calls succeeded.

**Cause.** A site that is cut off says `no_majority`, and the phone moves on. If the call then waited 1.5 s for an election, the app was given the gravest reason that the call had met.

**Fix.** For 1.5 s after a site has said that it is working on the call, the app hears only `no_answer`. That ends at once if the same site says `no_majority`, or three sites do. So a real outage is still told within 2 s.

**Cost.** A false message. No call failed.

**Test.** `an_app_hears_of_no_lost_majority_while_a_connected_site_has_its_call`.
