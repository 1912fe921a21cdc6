# A reopening fails if the only box with the freshest copy dies after the signing

**This is open.** The fix that we built lost a key.

**How it shows.** An independent review cut the power under load, one box 50 ms after the others. That box died once the order was signed. The other four held every commit, and needed a second signing.

**Cause.** An order allows no older copy than the freshest that its signers were shown, uncommitted tail included.

**What was tried.** We had the order name each log's second freshest copy. The case above then opened on one signing. So did this one, on three boxes:

1. With one box away, an enrollment is acknowledged, and the power fails before any journal records the commit.
2. One of its two boxes is restored from an image. The other pauses for 12 s after the signing.

The vault opened without that box, and the account was gone. Unchanged, it waits, and the key is served.

To the boxes that answer, the two cases are the same: one box showed more than they have, and is silent. Only people can know whether it is dead, and whether a machine was restored. The second signing is where they say so. We kept the refusal.

**Test.** `an_order_outlasts_the_only_box_that_showed_an_uncommitted_tail` is expected to fail.

**Still open.** Since [orders name incarnations](../orders-name-incarnations.md), one restart also voids an order that was signed for a bare majority, though more boxes have come up. Release 0.2.0 opened then. An independent test showed that, and no test in CI does.
