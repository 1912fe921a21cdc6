# A move with a wrong root in the app's file lost the key

**How it showed.** An independent review changed the predecessor's `root` in the file. The move erased the old record and ended `invalid`. After that the right file could not recover the key either.

**Cause.** A copy is parked for one root, and nothing checked that root until the account had left.

**Fix.** A fleet that is asked for whereabouts under its own id and another root answers `invalid`. Every move asks that first.

**Cost.** Such a file recovers nothing, so it shows at its first use.

**Test.** `an_account_is_served_by_whichever_fleet_has_it_and_keeps_its_count`.
