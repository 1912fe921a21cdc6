# A sign-in could end a name beyond deletion, in a fleet with no successor

**How it showed.** In an independent review, a sign-in's token had a name leave for a made-up destination. Such a name can neither enroll nor be deleted. It is never `locked`, so neither its owner nor a number's next one can start a new generation. For a name with no record there was no event.

**Cause.** Leaving needed only `enroll` or `erase`, and no box can check a destination.

**Fix.** Leaving needs the scope `move`, which only a predecessor's tokens should have. If one of those is misused, deleting the name in the successor lets its owner start again.

**Cost.** None.

**Test.** `only_the_predecessors_own_voucher_brings_the_one_record_that_it_names_into_force`.
