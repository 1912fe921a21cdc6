# A reopening fails if the only box with the freshest copy dies after the signing

**This is open** for a box that dies, where the fix that we built lost a key. For one that restarts it is mended.

**How it shows.** An independent review cut the power under load, one box 50 ms after the others. That box died once the order was signed. The other four held every commit, and needed a second signing.

**Cause.** An order allows no older copy than the freshest that its signers were shown, uncommitted tail included.

**What was tried.** We had the order name each log's second freshest copy. The case above then opened on one signing. So did this one, on three boxes:

1. With one box away, an enrollment is acknowledged, and the power fails before any journal records the commit.
2. One of its two boxes is restored from an image. The other pauses for 12 s after the signing.

The vault opened without that box, and the account was gone. Unchanged, it waits, and the key is served.

To the boxes that answer, the two cases are the same: one box showed more than they have, and is silent. Only people can know whether it is dead, and whether a machine was restored. The second signing is where they say so. We kept the refusal.

**Test.** `an_order_outlasts_the_only_box_that_showed_an_uncommitted_tail` is expected to fail.

## A restart

**How it showed.** Since [orders name incarnations](../orders-name-incarnations.md), one restart voided an order that was signed for a bare majority, or that rested on that box's copy. Release 0.2.0 opened then. An independent test showed that.

**Fix.** A ballot needs a majority of the incarnations that the order names. [Other boxes may make up the rest](../substitutes.md) of the seats' majority, and may supply the copies.

**Cost.** None. If half of those named restart, it still takes a second signing, since that is how a rollback looks.

**Tests.** `an_order_for_a_bare_majority_outlasts_a_restart_of_any_one`, `substitutes_count_only_beside_most_of_those_named_and_on_the_copies_that_were_shown` and `a_box_that_has_accepted_a_substitute_takes_no_other_in_that_seat_under_that_order`.
