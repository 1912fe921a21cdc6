//! Prints, in SMT-LIB, what must hold for the field's arithmetic to be right. `.ci/bounds` gives it to z3.
//!
//! It compiles the box's own `field.rs` and `words.rs` over a `vector` that records each instruction, so there is no
//! copy that could drift. Each lemma takes any limbs within the bounds of its arguments' types. It claims that no
//! instruction overflows, that the result is within the bound of its type, and that its value is right modulo p.

#![allow(dead_code, clippy::duplicate_mod)]

#[path = "../../src/multipliers.rs"]
mod multipliers;

#[path = "."]
mod ifma {
    use crate::multipliers::ifma as multiplier;
    pub mod field;
    mod vector;
    #[path = "../../src/vectors/words.rs"]
    mod words;
}

#[path = "."]
mod avx2 {
    use crate::multipliers::avx2 as multiplier;
    pub mod field;
    mod vector;
    #[path = "../../src/vectors/words.rs"]
    mod words;
}

fn main() {
    ifma::field::lemmas::print();
    avx2::field::lemmas::print();
}
