//! Prints, in SMT-LIB, what must hold for the field's arithmetic to be right. `.ci/bounds` gives it to z3.
//!
//! It compiles the box's own `field.rs` and `words.rs` over a `vector` that records each instruction, so there is no
//! copy that could drift. Each lemma takes any limbs within the bounds of its arguments' types. It claims that no
//! instruction overflows, that the result is within the bound of its type, and that its value is right modulo p.

#[allow(dead_code)]
mod field {
    include!("../../src/ifma/field.rs");

    /// A child, so that it sees the limbs.
    pub mod lemmas;
}
mod vector;
#[allow(dead_code)]
#[path = "../../src/ifma/words.rs"]
mod words;

fn main() {
    field::lemmas::print();
}
