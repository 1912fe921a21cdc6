# Gateways kept choosing a box that answered pings and no calls

**How it showed.** It began as a lead in an earlier review. A developer put a proxy before one box in each site, 5 of 15, which passed pings and dropped calls. Then 198 of 200 right passwords got no key.
While some site's box was well, phones found that site. No fault is known that makes a sound box do this, but a host or a network can.

**Cause.** A gateway judged a box by its pings and its own word. Light traffic gathers at one box of a site, so every call and every retry went to the same one.

**Fix.** A box that has had calls under way for a second, and has done nothing with them but give some up, costs 500 ms more. So new calls and resent ones go to any other. That ends with its next other reply, or when it owes none.

**Cost.** A box that never replies to some call is passed over until its link is made anew, or the others are worse. The calls that it already has still wait, for up to 6 s.
A box that gives every call up is tried again whenever it owes none, and one that answers some calls and drops others is not noticed.

**Test.** The gateway's `a_box_that_answers_pings_and_no_calls_is_passed_over_until_it_replies`.

**Review.** In an independent tester's own scene all 160 calls were served, where all 127 had been refused. It found one more cost. A write that waits in its account's line is a call under way, so a sound box with nothing else to do can be passed over meanwhile.
With one box a site, and 300 ms between sites, the slowest twentieth of bystanders then waited 0.9 s, where they had waited 0.33 s. With three boxes a site it did not show.
