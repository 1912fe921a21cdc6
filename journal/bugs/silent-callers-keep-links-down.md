# Silent callers kept a box from linking with other sites

**How it showed.** In a live attack on the peer port. One process opened 32,000 connections a second to one box, and said nothing on them. A peer 80 ms away restarted, and had no link with that box 20 s later.

**Cause.** The port has 128 places for handshakes, and a newcomer turned out the oldest. A handshake between sites takes two round trips, so by arithmetic 800 connections a second are enough.

**Fix.** The port turns out the oldest caller of the address that has the most. An honest box has one handshake under way. Under the same attack, at 21,000 a second, the link took 0.4 s, against 0.3 s with none.

Among equals, it first turns out a caller from where the config has no peer. So a crowd with 128 addresses or more does no better, if boxes call from the addresses in `peers`.
Whoever can fill or cut the network's link can still part two boxes. The port belongs behind a firewall.

**Cost.** A full port looks at its 128 places for each newcomer, and a box looks up the names of the lower seats every 10 s. Not measured.

**Test.** `a_crowd_from_one_address_turns_out_no_slow_caller_from_another`, `a_crowd_from_any_number_of_addresses_turns_out_no_caller_who_is_expected` and `a_caller_is_no_stranger_where_the_config_now_has_a_peer`.

**Other floods,** against five boxes on one busy machine, for 7 s each and before this fix. Every recovery got its key, the box that took them stayed within 41 MB, and a box that restarted was seated within 1.3 s.

| at the peer ports | connections a second | median and worst wait of five recoveries |
|---|---|---|
| nothing | 0 | 17 ms, 46 ms |
| silence | 22,000 | 25 ms, 54 ms |
| the start of a huge TLS record | 16,000 | 26 ms, 146 ms |
| a recorded ClientHello, whose answer costs the vault's thread a signature | 22,000 | 87 ms, 368 ms |

**Review.** An independent review added the rule for strangers. On a running box, a silent caller from a peer's address then kept its place against 400 other addresses, and one from elsewhere lost it.
