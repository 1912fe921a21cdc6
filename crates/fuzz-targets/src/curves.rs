//! The vector code against the curve library, with hostile calls beside honest ones.

use hushvault_curves::{Candidate, trial, unchecked_vectors};
use hushvault_protocol::arithmetic::Library;

use crate::Target;

pub struct Curves(Vec<Candidate>);

/// Without vectors, this compares only the library's batches with its lone calls.
impl Default for Curves {
    fn default() -> Self {
        let mut kinds = Vec::from_iter(unchecked_vectors().map(|(_, vectors)| vectors));
        if kinds.is_empty() {
            kinds.push(Box::new(Library));
        }
        Self(kinds)
    }
}

impl Target for Curves {
    fn seeds(&self) -> Vec<Vec<u8>> {
        trial::standard().collect()
    }

    fn run(&mut self, input: &[u8]) -> bool {
        self.0.iter().all(|kind| {
            let agrees = trial::agrees(&**kind, input);
            assert_ne!(agrees, Some(false), "the library gives other bytes");
            agrees.is_some()
        })
    }
}
