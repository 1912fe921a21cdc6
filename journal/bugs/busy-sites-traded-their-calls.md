# Busy sites traded their calls

**How it showed.** In an overload most calls crossed between sites, and finishes were shed. An independent review traced it. It was never released.

**Cause.** A box tells each gateway of the room in its own share. So a saturated box told distant gateways, which had sent it little, that it had room. Their opens then took turns from the finishes of its own site, which left in turn, came late, and were hedged.

**Fix.** A box reports a load of 100% while any calls are behind. A box of another site that reports 90% gets calls only as a last resort. [That gained a third](../starving-people.md).

**Test.** `no_call_leaves_a_full_site_for_one_that_has_no_time_to_lend`.
