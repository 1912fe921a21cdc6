//! What each processor's multiplier gives. The proof of the bounds starts from this, and `vector`'s tests check it.

pub mod ifma {
    pub const CELLS: usize = 8;
    /// A product is its low half, plus its high half times two to this power.
    pub const CUT: usize = 52;
    /// The least that a low half can be.
    pub const LEAST_LOW: i64 = 0;
    pub const MAX_FACTOR: u64 = (1 << 52) - 1;
}

pub mod avx2 {
    pub const CELLS: usize = 4;
    pub const CUT: usize = 51;
    /// The high half is rounded to the nearest.
    pub const LEAST_LOW: i64 = -(1 << 50);
    /// A product must stay below 2¹⁰³.
    pub const MAX_FACTOR: u64 = 5 << 49;
}
