//! Every test runs on the library, and on each kind of vector code that the processor can run.

mod hostile;
mod published;
#[cfg(target_os = "linux")]
mod stack;
mod tries;

use hushvault_curves::{Candidate, unchecked_vectors};
use hushvault_protocol::arithmetic::Library;

fn paths() -> impl Iterator<Item = Candidate> {
    let vectors = unchecked_vectors().map(|(name, vectors)| {
        eprintln!("with {name}:");
        vectors
    });
    std::iter::once(Box::new(Library) as Candidate).chain(vectors)
}

#[test]
fn a_phone_gets_its_key_from_a_batch_of_any_size() {
    for path in paths() {
        for calls in 0..=17 {
            tries::Fleet::new().serve(&*path, calls);
        }
    }
}
