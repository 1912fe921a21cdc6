# An `open` shows that an account is worn

**How it shows.** An independent review noted it. From the sixth wrong guess on, the answer to an `open` names the sites whose lanes are not shut. A token's holder can read that, and gateways can infer it from where the phone fails over to.

**Why hiding it would hide nothing.** Every token may ask for the status, whatever its scope, and that gives the exact count. A gateway can take one `finish` to a box in each site, and time the answers: where the lane is shut, a second round trip shows. Only to give every recovery two round trips would end that.

No promise keeps the count from either, and [the threat model](../../docs/promises.md#what-is-not-protected) says that they see it. So we changed nothing. The hint spares a worn account [that round trip when its site dies](../a-sites-death.md).

**Cost.** None.

**Test.** None, since there is no fault to show.
