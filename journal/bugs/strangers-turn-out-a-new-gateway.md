# Strangers at a box's port can turn out a new gateway (open)

**How it shows.** By reading. The port for gateways has no login. When its 2,048 places are full, it closes the link that has gone longest without a good call, unless that link is proven and has a reservation.
So whoever reaches the port and keeps connecting turns out a gateway that has no standing, which dials again after 200 ms. And junk opens share the rank `stranger` with that gateway's opens, in proportion to their number.

**What was mended.** Junk in the shape of a `finish` ranked as `repeated`. It could crowd out owners on their last guesses, and shut out every `open` of a gateway without standing, which then could never earn any.
It now has a rank of its own, and [those ranks take turns](copies-outrank-people.md). The test is `no_flood_of_another_rank_shuts_out_a_gateway_without_standing_or_an_owners_last_guess`.

**What was considered.** Until it has carried good calls, a gateway sends nothing that a stranger cannot. So only a login would mend the rest: a key that gateways and boxes share, or a list of addresses. Neither was built.
The firewall that [the threat model](../../docs/threat-model.md#what-is-not-protected) asks for is such a list. None helps against the operators, who have the gateways too.

**Test.** `a_crowd_of_connections_does_not_turn_out_a_gateway_that_has_yet_to_carry_a_call` in `crates/host/src/calls/link.rs`, expected to fail.

**Review.** An independent review read this, agreed that it breaks promise 10, and found no small fix.
