# Gateways collapsed in a storm

**How it showed.** An independent review offered three gateways on one core three times their limit. They served about 15% of it, and were not back 6 s after the load fell. A tenth over the limit was enough.

**Cause.** A refusal costs a fifth of a try, and each person was refused three or four times. So the sockets overflowed. Phones that heard nothing sent dozens of datagrams and connected by HTTPS, whose threads then took half of the core.

**Fix.** The kernel drops the returns that there is no room for, and few connections are accepted meanwhile. [Refusing once](../refusing-once.md) has the figures.

**Tests.** `a_storm_leaves_the_backlog_short_and_every_newcomer_served_or_told`, `connections_are_paced_only_while_people_are_refused_by_datagram` and `a_phone_that_was_told_to_wait_long_takes_silence_for_a_refusal`.
