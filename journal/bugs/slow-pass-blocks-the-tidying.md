# A step of the slow pass could keep a full disk from being tidied

**How it showed.** By reading. No run has met it.

**Cause.** The slow pass writes a block's spoiled parity again, and on a full disk that write waits for room. The scrub had one job under way at a time, so no survey could begin. After any later damage nothing was removed until the surveys were over.

**Fix.** A survey no longer waits for a step of the slow pass, and may overtake it. [Tidying is by file](../presence.md), so damage holds up only the files that the doubted ones replace.

**Cost.** None.

**Test.** `damage_is_surveyed_while_a_step_of_the_slow_pass_waits`.
