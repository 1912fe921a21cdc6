# One bad page kept a reopened majority from serving

**How it showed.** An independent tester cut the power of one box of three half a minute before the others'. It reopened the vault with one of them, which had one spoiled page. The order carried, and no call was ever served. Release 0.2.0 served.
In mid-upgrade the same happened with the page on the earlier box, beside a whole box of 0.2.0. Nothing was lost.

**Cause.** A box with a hole [abstains](../wholeness.md), so a bare majority commits nothing until it is filled. A box can neither lend nor use a segment from beyond its own ledger, and its ledger waited for a commit.
Only the box with the hole followed its peers' ledgers, and only by their inventories, which 0.2.0 does not send.

**Fix.** While any box has a hole, each goes as far as any ledger has come, its own included. A leader thereby takes its followers along, whatever their release.
A segment that opens shows as much as an inventory, since only a ledger that had come so far can have sealed it. So once a log has stood still for a second, the host also fetches segments from beyond its ledger.

**Dropped.** Applying the whole of the named copy needs no evidence, but would compare passwords before their commit. The host's word for a peer's ledger could do the same.

**Cost.** A box whose log stands still may fetch a segment twice.

**Tests.** The simulator's `boxes_that_lost_their_power_first_fill_the_holes_of_the_freshest` and `a_box_that_lost_its_power_first_fills_its_holes_from_peers_that_send_no_inventory`. Each failed in all six seeds without its part of the fix. Both of the tester's scripts now pass.
