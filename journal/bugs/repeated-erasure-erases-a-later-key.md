# A repeated erasure can erase a later key

**Open.** An independent test showed this on real processes. No fix has been tried.

**How it shows.** A record in the new fleet is erased, and the reply is lost. An older app enrolls a new key in the old fleet, with the same password. The first app repeats its erasure and hears `maybe_changed`. One more repeat, which the manual advises against, erases the new key.

**Cause.** `call_here` asks the fleet that knows the try only if the account need not move. Otherwise it makes the call anew.

**Test.** `a_repeated_erasure_spares_a_later_key_in_the_old_fleet` is expected to fail.
