# A rotation waited for recent typos to age

**How it showed.** An independent review made 26,000 wrong guesses through one box, and `rotate` then took 19 minutes. After 12,000 it took 26 s. At peak [on many machines](../the-target-at-scale.md) it had not returned after 200 s.

**Cause.** A lane with more than 20,000 rows and charges was not written again at the switch. So its old blocks stayed until both generations of charges had ended, after ten minutes each.

**A first fix** ended such a lane's generations after one minute. After 150,000 wrong guesses on three boxes, `rotate` took 64 s, and without the fix it had not returned after 240. But meanwhile a typo had only that minute for its refund.
We did not raise the limit: a full lane has 1.8 million charges, and every box's vault thread would sort and write them in the same entry.

**Fix.** Charges are kept in 1,024 shards, and each entry of the window after a switch writes one of them again. The old blocks must outlast that window anyway. A lane's rows need nothing, since they are forgotten within seconds. The limit and the hurried ageing are gone.

A rotation that lasts two days, for any reason, now raises the alert `RotationStalled`.

**Tests.** `the_window_after_a_switch_has_every_charge_though_another_switch_and_refunds_come_meanwhile` and `a_switch_leaves_a_typo_its_time_for_a_refund_however_many_there_are`.
