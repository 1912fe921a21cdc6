include!("../../src/vectors/field.rs");

/// A child, so that it sees the limbs.
pub mod lemmas;
