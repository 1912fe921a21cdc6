# An app with its own HTTP stack hears that the vault has no majority, though it has one

It is what was left of [an earlier bug](cut-site-says-no-majority.md).

**How it shows.** A phone leaves a site that is cut off, for one that keeps its `finish` past 1.5 s, as during an election. The app is told `no_majority`.
The call goes on and ends as it would have, so only the reason is false. We found it by reading, and have shown it in virtual time alone.

**Cause.** One site's word is believed unless another shows that it serves. A gateway shows that with the head of its response, and `Post`, the trait for an app's own stack, gives only the whole body.
So a site that works on the call looks like one that is paused.

Reading found two more ways, in Rust and in TypeScript. By HTTPS nothing acknowledges an `open`, with any stack. And a site's `no_majority` stood for the rest of the call, though that site had since said `overload`.

**Fix.** While a site's word is uncontested, Rust probes the next site before a slow post that nothing would acknowledge. TypeScript probes beside an `open` that is late. A site that passes a probe, or says `overload`, takes its word back.

**Cost.** With an app's own stack, a `finish` that leaves a cut site takes one more round trip.

**What failed.** A probe beside every such post broke the budgets of handshakes and of retries in an outage. A probe before every `open` broke the limit on a failover's wait. So in Rust a plain `open` is probed for only once it has stalled.

**Tests.** `an_app_with_its_own_stack_hears_of_no_lost_majority_from_one_cut_site`, `an_open_that_leaves_a_cut_site_for_slow_ones_hears_of_no_lost_majority` and `a_call_that_outlasts_the_loss_of_a_majority_ends_with_the_overload_that_follows`.
TypeScript has the last two in `retry.test.ts`.
