# A stolen sign-in could park over a key's only copy

**How it showed.** It was left over from [an earlier fix](parked-copy-is-evicted.md), and an independent review listed it.

**Cause.** A copy gave way to any that claimed a later version, since the key may have been replaced after an abandoned move.

**Fix.** It gives way only to a copy of the same key. For another key the phone first brings the old fleet's [notice](../two-fleets-one-table.md), which no fleet gives once the name has left. A `park` that found no copy evicts none, so a host gains nothing by holding it back.

**Cost.** It needs format 6. A library of 0.2.0 then cannot move an account whose key was replaced after an abandoned move: it hears `invalid`, and the key stays in the old fleet. An independent test found that this lasted for good. Now the whereabouts show a copy's version, and any call of a later library, such as the sweep's `status`, ends one that is out of date. A sign-in that parks first can still keep a name from moving, as it can by enrolling there.

**Test.** `no_token_parks_another_key_over_a_copy_even_if_its_host_holds_the_command_back`.
