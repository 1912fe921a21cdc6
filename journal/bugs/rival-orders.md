# Rival orders could leave the vault closed

**How it showed.** Custodians submitted different reopenings for one era at about the same time. One carried, but the only box with the named copy of some log did not open it. `reopen` failed, and advised leaving that box out.
One more ceremony opened the vault, and nothing was lost. An independent tester found two ways, each in 4 of 4 runs.

**Cause.** A box whose chip had accepted the loser never followed the winner. And a box that only followed kept two orders, so a third within about 100 ms pushed out the first.
The second way came with [the fix for lapsed orders](resumed-box-drops-the-order.md).

**Fix.** A box counts acceptances for every well-signed order that it is given, whatever its chip makes of it, and opens its copies for the first of an era to have a majority. It goes on announcing its own chip's acceptance.
It keeps 16 orders, and then forgets the one with the fewest acceptances. That one table replaced three fields and their special cases.

**Cost.** None. As in any election, rivals can still split the chips so that none has a majority, and a chip waits only for the last order that it was given.
No order has then carried. Submitting one again opens the vault if no chip has accepted the other, and otherwise the next order does.

**Test.** `a_box_reads_the_named_copy_or_its_older_one_though_its_own_chip_refused_the_ballot` and `a_box_follows_only_the_first_ballot_that_names_it`, in `crates/kernel/src/vault/tests/reopening.rs`, and the model's `rival_ballots_of_one_era_lose_nothing_across_a_restart`.

**Review.** A second independent tester showed both ways on processes: the vault opened in 8 of 8 runs, against 0 of 6 before. With three `order submit` at once it opened in 12 of 12.
With rivals, replays, kills and cuts mixed, 69 of 96 rounds opened at once. The others that were examined had no order with a majority, or had lost the only copy's box, and all opened at the next try. Twenty replayed orders once pushed the live one out, until it was posted again.
