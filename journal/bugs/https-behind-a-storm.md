# Phones with only HTTPS wait behind a storm's dead connections

**How it showed.** A gateway was offered several times its limit by datagram, and [all 100 phones with only HTTPS failed](../three-inboxes.md#other-phones-in-a-storm), under the old design and the new.

**Cause,** as an independent review traced it. A gateway that refuses datagrams takes connections at a pace: 200 a second, and one for every eight calls. Phones that hear their refusal late connect too, and soon hang up.
Their connections stay in the listener's backlog, and each uses up a turn. In the trace the backlog held 3,000 to 3,800, about 500 were taken a second, and over 94% of those had been reset. So a live one waits 6 to 7 s.

**Partly mended.** A gateway now drops a connection whose `peer_addr` fails, before it waits for a turn. One run each, with a debug gateway that shared its core with nine busy loops, and was offered 6,000 tries a second:

| | backlog, median of ten looks | keys for 20 phones with only HTTPS | for 20 with datagrams |
|---|---|---|---|
| before | 3,278 | 16 | 2 |
| reset connections take no turn | 6 | 20 | 1 |

Those phones began before the backlog had filled.

**Open.** That does not cover connections that are closed in order, as browsers' and 0.1.0's may be, or that are held open. Spare gateways prevent the state.

**Tests.** `connections_that_were_reset_in_the_backlog_are_passed_over` fails without the change. `a_connection_behind_a_full_backlog_has_its_turn_before_its_deadline` is expected to fail. It shows only the pace, in virtual time.
