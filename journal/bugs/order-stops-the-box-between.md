# An order can stop the box that connects the others

**This is open.**

**How it shows.** Of three boxes, two have no link, and the vault serves through the third. A `new-chip` order for that running box is taken, and every recovery is refused until the link heals.
A retirement does the same if the upgraded boxes reach each other only through the old ones. Nothing is lost. An independent tester found it, while attacking [the check of those orders](retirement-unseen-boxes.md).

**Cause.** `order submit` and the boxes count those that stay and are ready. A box is ready by [a detour](partial-partition.md) too, and no report shows one.

**What is left to try.** A report could name the peers to which its box has sound links, and `submit` could demand that a majority of those that stay are connected. That was not built.

**Test.** `no_box_takes_a_new_chip_for_the_one_box_that_connects_the_majority` in `crates/sim/src/ailments.rs` is expected to fail.
