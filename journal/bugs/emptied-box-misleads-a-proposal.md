# An emptied box that alone answered gave an order a stale serial

**How it showed.** An independent tester saw it once. The custodians would have signed an order that no box takes.

**Cause.** The tool believed the latest charter among the boxes that answered.

**Fix.** It needs one box that is ready, or a majority whose disks hold all that their chips have acknowledged.

**Test.** `no_order_is_drafted_on_the_word_of_an_emptied_box_alone`.
