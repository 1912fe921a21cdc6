# A late gateway refuses without regard to passes

**How it showed.** An independent review confirmed it in the policy's tests. Its floods of real gateways did not end in time, so the rate that it takes is not known. It was never released.

**Cause.** A gateway that is behind its socket refuses seven in eight of the late opens, and all that return, before it checks a MAC. Whoever makes it late has it refuse people too. Each forged `open` also earned a reply, which costs more than its check.

**Fix, in part.** It checks one datagram of each batch, and refuses none unchecked while a quarter of those are junk. It then serves in order, as 0.1.0 did.

**Open.** A flood under a valid pass still does this, if it can fill a gateway's CPU. [Ranking the late opens](../starving-people.md) mended that, and lost two thirds of the throughput in a storm.

**Tests.** `junk_that_makes_a_gateway_late_turns_nobody_away`, and `a_valid_pass_that_makes_a_gateway_late_turns_nobody_away`, which is expected to fail.
