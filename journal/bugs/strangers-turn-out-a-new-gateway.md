# Strangers at a box's port can turn out a new gateway

**How it shows.** By reading, in an independent review. The port for gateways has no login. When its 2,048 places were full, it closed the link that had gone longest without a good call, unless that link was proven and had a reservation.
So one machine that kept connecting turned out a gateway that had no standing, which dials again after 200 ms.

**The first repair.**

- If an address has over a sixteenth of the places, the link that goes is now from the address that has the most. An IPv6 /48 counts as one address. So one machine, or a few, turn out their own links.
- Junk opens shared the rank `stranger` with that gateway's opens, in proportion to their number. A third of that rank's turns now [go to each address in turn](fixed-tokens-starve-owners.md).
- Junk in the shape of a `finish` ranked as `repeated`. It could crowd out owners on their last guesses, and shut out every `open` of a gateway without standing. It now has a rank of its own, and [those ranks take turns](copies-outrank-people.md).

**A bug that the fix brought.** An independent tester found that gateways which share an address were the largest crowd, and turned each other out for ever, while idle strangers kept their places. With 45 gateways, up to 21 of 100 right passwords ended `unknown`.
Turning out an idle link every other time mended that. But a second tester then renewed the crowd's links every 8 s, and 4, 0 and 2 of 100 got their keys.
So that rule is gone, and an address with 128 links or fewer is no crowd. Against such addresses the port again turns out the oldest, as it did before. Both testers' scripts then gave 100 keys of 100. The test is `gateways_that_share_an_address_turn_out_strangers_and_not_each_other`.

**What that left.** A crowd that keeps calling from a gateway's own address, as through one proxy, or from 16 addresses or more. Half as many do with valid tokens for the reservations. More than 128 gateways at one address would be a crowd themselves.

**Cost.** A third tester found one case that is now worse. With idle links from 15 addresses, a crowd at the gateways' own address turns a new link out after 128 newcomers, where it took 2,048. At 2,500 connections a second, 36 to 49 of 100 got their keys in four runs of five, against all before.
We keep the fix: that crowd needs the gateways' address and 15 more, and the old bug needed any one address.

**Why no choice of link mends all of that.** Until it has carried good calls, a gateway sends nothing that a stranger cannot. In a crowd with enough addresses, its own is like the others too, so any rule treats it as it treats one of them.
A port that lets newcomers in must turn out as many, and so turns out the gateway as often as a stranger. One that keeps those it has keeps the gateway out.
Only something that the box is told beforehand tells them apart: a key that gateways and boxes share, or a list of addresses.

**Fix.** [Gateways have keys](../gateway-keys.md), which replace all of the above. A connection that has named a listed key is turned out only by others that name the same, and a link by none.

**Test.** `a_crowd_of_connections_does_not_turn_out_a_gateway_that_has_yet_to_carry_a_call` and `a_crowd_with_a_stolen_key_turns_out_only_its_own_and_cannot_hold_every_place`, in `crates/host/src/calls/port_tests.rs`.
