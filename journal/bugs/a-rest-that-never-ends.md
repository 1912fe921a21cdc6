# A box that rested its TPM never came back to a log

**How it showed.** In seed 66 of the simulator at `0edff731`, on TPMs and with amendments, a new chip took its seat in four logs and never in the fifth.

**Cause.** While any log was out of touch, every advance was charged to the [ration](long-cuts-wear-a-tpm.md). Here a retired chip held the link to one leader, and slow disks kept an amendment uncommitted, during which each empty entry takes an advance.
That used up the ration, so the box stayed away from that log. The other four then took an advance every 23 minutes, each charged at 25, so the debt never fell.

**Fix.** A log that the box stays away from is no reason to charge an advance.

**Test.** `a_tpms_rest_from_one_log_ends_though_the_others_go_on_advancing`.
