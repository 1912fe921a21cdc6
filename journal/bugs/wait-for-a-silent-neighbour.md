# A rebuilding box waited for a neighbour that it no longer asked

**How it showed.** The simulator's stage of CI failed after [the fix for a slow neighbour](slow-neighbour-holds-up-a-fetch.md). The seed was not written down.

**Cause.** A peer that lets a request go unanswered is put behind those of other sites. The box still turned their blocks down, so that this neighbour could import them, though it would not ask it again in time.

**Fix.** It waits only for the neighbours that it asks first.

**Cost.** After a neighbour has missed one request, more bytes may cross between sites.

**Test.** `a_neighbour_that_has_missed_a_request_is_not_waited_for`.
