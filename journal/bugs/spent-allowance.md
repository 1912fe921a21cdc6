# Strangers spend the allowance for good

**How it showed.** With an allowance of 100, guesses at an attacker's own accounts got everyone's right password refused until an order. By arithmetic, peak's 1,000 hostile guesses a second spent the real one in 69 hours, or one lane's part in 14.
An independent review found this bug.

**Cause.** The allowance was a total for all time.

**Fix.** Each lane gets its part of the founders' figure back in three hours, a 180th at a time, and never beyond that figure. That is 4,600 guesses a second, against peak's 1,000 hostile guesses and 3,333 typos.

A refill is a command that names how many came before it, so a copy does nothing. A box proposes one only after it has known of the last for a minute, by the platform's monotonic clock.
Neither the tick nor the time of day comes into it. A host can delay refills, and cannot hasten them unless it can speed up that clock, on which a TPM's floor rests too.

A refill does not say whose charges it takes off. So an insider could have saved up typos of his own, and had them refunded in the middle of a burst. From its first refill on, a lane therefore refunds at most one step's worth between two refills.

**Cost.** The bound on an insider is much weaker. By arithmetic, with the default allowance and no order:

| | before | now |
|---|---|---|
| guesses in one burst | 250 million | 250 million |
| in each further day | none | 2 billion, or twice that while typos that he has saved up last |
| accounts that he can lock | 25 million in all | 25 million, and 200 million each day |
| to lock all 600 million | never | 3 days |

Only the `issuers` order stops him now, and `AllowanceRefillingFast` pages once refills have made up for 10 million guesses in a day. A lane cannot borrow from another, so each needs the whole rate, and he gets five times that.
There is a new command, a new fact and a new field of the status, and the saved tables have changed.

**Test.** In `crates/kernel/src/calls/requests/tests/allowance.rs`, in virtual time at a ten-thousandth of the size: `peaks_guesses_and_a_flood_of_a_million_accounts_spend_no_lane_however_long_they_last`,
`an_insider_gets_one_burst_and_then_the_refills_whatever_hosts_repeat_or_set` and `typos_that_were_saved_up_through_refills_do_not_lengthen_a_burst`. The simulator checks that no lane refills ahead of its clocks.
[Faster guessing](guessing-outruns-the-refills.md) still spends it.

**Review.** An independent review read whether repeated or delayed refills, restarts or refunds give guesses faster than the table says. It found no way.

A second review looked for a tighter bound, and found no small change that gives one. Five lanes that shared one rate would cut 200 million a day to 40. But a lane sees no other lane's charges in its own log,
so the sharing would rest on the box that proposes a refill, and a host can keep that box behind on the other logs. The test above also asks each lane to bear all of peak at the same time.
Smaller founders' figures slow an insider in proportion, for a fleet whose peak is smaller.
