# SIGHUP ended a server at once

**How it showed.** An independent review sent it, as tools that rotate logs or renew certificates do. Sent to a majority of the boxes, it would close the vault.

**Fix.** Boxes, gateways and the prober ignore it. Boxes and gateways already reread what they can within a second. `up` still ends with its terminal, and takes its fleet along.

**Test.** `sighup_ends_no_box_gateway_or_prober`.
