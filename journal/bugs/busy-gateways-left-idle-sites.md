# A busy gateway sent calls away from a box that had time

**How it showed.** Three gateways at their limit sent 800 to 2,200 calls a second to other sites, while the boxes used under half of their cores. Each such call waits for 80 ms more, so its phone sends more copies.

**Cause.** A box's price grows with the calls that it has lately had, which spreads them over a site. At 10,000 calls a second from one gateway that came to 50 ms. With the gateway's own delay in the pings, it outweighed the way to another site.

**Fix.** While a box of the gateway's site has room, answers on time and reports a load under 90%, that price has no say in whether a new call leaves the site.
The same rule for calls that are sent again failed `a_site_that_dies_under_load_fails_no_call`. [The figures](../refusing-once.md#a-second-attempt) have what it gains.

**Test.** `no_rate_of_calls_takes_them_from_a_site_whose_box_has_time`.
