# Refusals took all of a gateway's time

**How it showed.** In the first run of [the new design](../the-cliff.md) with gateways as the narrow part, nobody at all was served, from the limit on. It was never released.

**Cause.** A gateway held every `open` while its socket was 4 ms behind. It still checked and assembled each, and refusing cost a fifth of serving. So it never caught up.

**Fix.** It refuses from the front of the backlog before any other work, and serves some opens however late it is.

**A repair that failed.** We first dropped, with no word, what had waited over 40 ms. A phone that hears nothing sends dozens of datagrams, and the gateway again served almost nobody.

**Test.** `a_gateway_that_is_behind_finishes_what_is_begun_and_never_does_nothing_but_refuse`.
