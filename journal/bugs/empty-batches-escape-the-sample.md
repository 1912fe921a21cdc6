# Empty batches used up the live check's turn

**How it showed.** By reading, in an independent review of [the vector code](../curves-in-vectors.md), before that was switched on.

**Cause.** A box compares a sample of its batches with the library's results. An empty batch took a turn like any other, and rounds make many. So a fault in the vector code could go unseen for longer than the sample's rate implies.

**Fix.** An empty batch goes to the library, and is not counted.

**Cost.** None.

**Test.** `empty_batches_take_no_turn_to_be_sampled`, in `crates/curves/src/checked/tests.rs`.
