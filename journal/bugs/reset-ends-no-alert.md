# The runbook said that a reset or a lockout ends the alert for a lost record

**How it showed.** An independent review saw it by reading, and the simulator confirmed it for a lockout.

**Cause.** Only the record can judge a password or a backup key. A try and a reset both begin with an `open` that reads it. So with the record on no box both are refused, nothing is counted, and the account never locks.

**Fix.** The runbook now says that the alert ends when the record is back or its account is deleted, and that a deletion gives up the last chance of an old disk image.
The vault is right to refuse. If a reset could replace a record that boxes call lost, hosts that hid a record, and one token, could overwrite anyone's key.

**Test.** In [the new store](../the-store.md) no call ends the alert, not even a deletion, since the count is lost with the record: `an_account_whose_page_is_gone_everywhere_is_refused_and_never_enrolled_anew`.
