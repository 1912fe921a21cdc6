# With a predecessor, one gateway could have a call denied

**How it showed.** An independent review noted that a gateway can forge `denied`. With two fleets, one that said `bad_pass` while the others were silent was enough, in Rust, Kotlin and Swift.

**Cause.** The search for the account's fleet, and each step of a move, turned its last obstacle into an outcome without counting the sites that had given it. Other calls did count them.

**Fix.** Such a call is `refused`, unless three sites agree, or all that the file names.

**What is left.** Those sites can still forge it together. A call with a bad pass reaches no box, so nothing sealed can say so. It costs no guess, and the app only fetches new credentials.

**Test.** The case `one_site_cannot_deny_a_call_that_looks_for_its_fleet`.
