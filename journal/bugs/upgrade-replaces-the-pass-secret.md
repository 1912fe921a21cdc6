# Upgrading a gateway by the runbook replaced the pass secret

**How it showed.** By reading: the section for installing and upgrading began with a line that wrote a new `passes.json`. Gateways would then have turned down every pass.
An independent review found this bug.

**Cause.** A step for a new fleet stood among those for every upgrade, and nothing checked the file.

**Fix.** That line no longer overwrites a file. `install-gateway` refuses a file that lacks [the installed one's newest secret](gateway-procedures-undo-each-other.md), and the loop stops there.

**Cost.** To replace all secrets at once, as after a leak, remove the installed file first.

**Test.** `upgrading_a_gateway_keeps_its_pass_secret`.
