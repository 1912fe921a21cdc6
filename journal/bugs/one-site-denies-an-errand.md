# With a predecessor, one gateway could have a call denied

**How it showed.** An independent review noted that a gateway can forge `denied`. With two fleets, one that said `bad_pass` while the others were silent was enough, in Rust, Kotlin and Swift.

**Cause.** The search for the account's fleet, and each step of a move, turned its last obstacle into an outcome without counting the sites that had given it. Other calls did count them.

**Fix.** At first such a call was `refused` unless three sites agreed. Those could still forge it together. Now no gateway's word is a result: a pass that they turn down gives `refused`, with the obstacle `bad_pass` or `credentials`. It is `denied` only if the phone's own clock also shows that the pass has expired, or lasts over 24 hours.

A box's seal was dropped. A call with a bad pass must reach no box, or anyone could spend the boxes' time.

**Cost.** A pass that the account service made with a wrong secret is now `refused`, with the same reason as before. The guide already said to renew on that obstacle.

**Test.** `every_gateway_together_denies_a_call_only_if_the_phones_clock_agrees`, and the cases `all_gateways_together_can_only_have_a_call_refused` and `one_site_cannot_deny_a_call_that_looks_for_its_fleet`.
