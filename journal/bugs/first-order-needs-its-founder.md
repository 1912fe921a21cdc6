# The simulator demanded one signing of a first opening whose stand-in founder had restarted

**How it showed.** Seed 349 with amendments ended in "honest disks and custodians could not reopen". The vault had never opened, so it held nothing.

**Cause.** The order named all five stand-ins. Boxes 0 and 2 restarted after their promises, and the other three accepted the ballot. The check took those for enough.
But log 0 [cannot begin without seat 0,](retired-blank-chip-gets-the-secrets.md) and on stand-ins [only the named count.](second-signing.md#a-restart) Both are rules of safety, and together they void that order. The check knew only the second.

**Fix.** No box has changed. The check allows a second signing, which must open the vault, if all of these hold: the first was waited out, the chips are stand-ins, no box has begun log 0, and the order does not name the box that now runs in seat 0.
It asks only where it would have failed, so no other seed's course changes.

**What stays.** A stand-in founder that restarts between the first proposal and the opening costs a second signing. On TPMs it does not.

**Test.** `before_the_first_opening_only_a_stand_in_founders_restart_needs_a_second_signing` shows the case, and that the excuse covers neither another box's restart nor a TPM's.
