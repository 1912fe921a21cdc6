# An order could stop the box that connected the others

**How it showed.** Of three boxes, two had no link, and the vault served through the third. A `new-chip` order for that running box was taken, and every recovery was refused until the link healed.
A retirement did the same if the upgraded boxes reached each other only through the old ones. Nothing was lost. An independent tester found it, while attacking [the check of those orders](retirement-unseen-boxes.md).
By reading, `fleet restart` had the same flaw, for as long as the box was away.

**Cause.** The tools and the boxes counted those that stay and are ready. A box is ready by [a detour](partial-partition.md) too, and no report showed one.

**Fix.** A box's status names the boxes that it could lead by its own links. Boxes, `order submit` and `fleet restart` demand that one of those that stay could lead a majority of them.
Each list is one host's word. A host that lies can keep its own box from counting as that one, or have it count though it connects nobody. The order or restart then goes ahead, as it did before this fix, and nothing is lost.

**Cost.** Such an order or restart waits until a link is mended. Reports have one more field.

**Test.** `no_box_takes_a_new_chip_for_the_one_box_that_connects_the_majority` in `crates/sim/src/ailments.rs`, and in `crates/ops`
`boxes_that_reach_each_other_only_through_those_that_go_make_no_serving_majority` and `the_one_box_that_connects_the_others_stays`.

**Review.** A second independent tester tried 22 random graphs of links, and `fleet restart` went ahead exactly where the vault could spare the box. New chips and retirements were judged rightly too, but for one case.
The hub of a star took its peers' lack of links for lateness, and accepted its own new chip if that was posted straight to it. That is mended: `the_hub_of_a_star_takes_no_new_chip_for_itself`.
