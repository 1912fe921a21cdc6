//! The vector code against the curve library, with hostile calls beside honest ones.

use hushvault_curves::{Candidate, trial, unchecked_vectors};
use hushvault_protocol::arithmetic::Library;

use crate::Target;

pub struct Curves(Candidate);

/// Without AVX-512 IFMA, this compares only the library's batches with its lone calls.
impl Default for Curves {
    fn default() -> Self {
        Self(unchecked_vectors().unwrap_or(Box::new(Library)))
    }
}

impl Target for Curves {
    fn seeds(&self) -> Vec<Vec<u8>> {
        trial::standard().collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        let agrees = trial::agrees(&*self.0, input);
        assert_ne!(agrees, Some(false), "the library gives other bytes");
        agrees.is_some()
    }
}
