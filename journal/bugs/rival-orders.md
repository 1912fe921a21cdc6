# Rival orders can leave the vault closed

**This is open.**

**How it shows.** Custodians submit different reopenings for one era at about the same time. One carries, but the only box with the named copy of some log does not open it. `reopen` fails, and advises leaving that box out.
One more ceremony opens the vault, and nothing is lost. An independent tester found two ways, each in 4 of 4 runs.

**Cause.** A box whose chip has accepted the loser never follows the winner. And a box that only follows keeps two orders, so a third within about 100 ms pushes out the first.
The second way came with [the fix for lapsed orders](resumed-box-drops-the-order.md). That fix stays, since its bug took no second ceremony at the same time.

**What is left to try.** A box could count acceptances for each of a few orders, apart from the one that its chip has accepted, and open its copy for whichever carries. That was not built.

**Test.** `a_box_whose_chip_accepted_a_losing_order_follows_the_winner` and `of_three_orders_for_one_era_a_box_follows_the_first_if_that_carries`, in `crates/kernel/src/vault/tests.rs`, are expected to fail.
