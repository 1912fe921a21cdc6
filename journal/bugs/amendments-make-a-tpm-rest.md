# Amendments made a box rest its TPM

**How it showed.** In the simulator, seed 471 with amendments on TPMs failed at `0eb9f2e5`: a new box never got its seat in one log.

**Cause.** It had no link to that log's leader while the custodians gave a dozen amendments. Each advances a TPM's counter once for every log. While any log is out of touch, every advance counted toward [the ration for long cuts](long-cuts-wear-a-tpm.md). So when the link came, the box stayed away from that log, which on real TPMs lasts two hours.

**Fix.** An advance for an amendment is not rationed. No cut can cause one.

**Cost.** None.

**Test.** `advances_for_amendments_are_not_rationed`.
