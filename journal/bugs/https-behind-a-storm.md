# Phones with only HTTPS wait behind a storm's dead connections

**How it showed.** A gateway was offered several times its limit by datagram, and [all 100 phones with only HTTPS failed](../three-inboxes.md#other-phones-in-a-storm), under the old design and the new.

**Cause,** as an independent review traced it. A gateway that refuses datagrams takes connections at a pace: 200 a second, and one for every eight calls. Phones that hear their refusal late connect too, and soon hang up.
Their connections stay in the listener's backlog, and each uses up a turn. In the trace the backlog held 3,000 to 3,800, about 500 were taken a second, and over 94% of those had been reset. So a live one waits 6 to 7 s.

**First fix.** A gateway now drops a connection whose `peer_addr` fails, before it waits for a turn. One run each, with a debug gateway that shared its core with nine busy loops, and was offered 6,000 tries a second:

| | backlog, median of ten looks | keys for 20 phones with only HTTPS | for 20 with datagrams |
|---|---|---|---|
| before | 3,278 | 16 | 2 |
| reset connections take no turn | 6 | 20 | 1 |

Those phones began before the backlog had filled.

**Fix.** That left connections that are closed in order, or held open. One that its phone has closed now takes no turn either. Once the backlog has lasted 300 ms, a connection that finds no turn is reset, so its phone tries again or elsewhere at once.
A second lottery, which reset nine in ten of those that had got a turn, is gone.

One run each, with a gateway that shared its core with seven busy loops. It was offered 4,000 tries a second, and up to 1,500 connections that were closed in order after 100 ms.

| | backlog | answers for 40 phones with only HTTPS | tries served a second |
|---|---|---|---|
| before | 2,847 | 38 | 2,144 |
| now | 28 | 40 | 2,736 |

**Cost.** One more system call for each connection, and the resets. While datagrams are refused, handshakes may take up to half of a gateway's time, by arithmetic. A flood of live connections still competes with phones for the turns.

**Tests.** `connections_that_were_reset_in_the_backlog_are_passed_over`, `a_connection_that_was_closed_in_order_takes_no_turn` and `a_full_backlog_is_served_or_told_long_before_its_deadline`. The last replaces an expected failure that showed only the pace.
