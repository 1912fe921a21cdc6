//! A box's curve arithmetic: vector code where the processor has AVX-512 IFMA, and `curve25519-dalek` elsewhere.
//!
//! Both give the same bytes, beneath the one copy of the protocol's logic in `hushvault-protocol`. A wrong result
//! would make a right password wrong, and silently spend a guess. So the vector code has these safeguards:
//!
//! | | |
//! |---|---|
//! | [`Checked`] | compares it with the library at the start and on a sample of live calls |
//! | [`trial`] | batches with hostile neighbours, for that start, the tests and the fuzzer |
//! | `examples/bounds` | has a solver prove that no limb overflows (`.ci/bounds`) |
//! | `examples/timing.rs` | looks for a time that depends on a secret |
//! | `tests/curves` | the published vectors, and whole tries on both paths |

mod checked;
#[cfg(target_arch = "x86_64")]
mod ifma;
pub mod trial;

use std::sync::LazyLock;

use hushvault_protocol::arithmetic::Arithmetic;

pub use self::checked::{Checked, State};

/// With this in its environment, a box keeps to the library.
const OPT_OUT: &str = "HUSHVAULT_NO_VECTORS";

pub type Candidate = Box<dyn Arithmetic + Send + Sync>;

/// What this process computes with. The first call makes the choice, and the check at the start.
pub fn arithmetic() -> &'static Checked {
    static CHOSEN: LazyLock<Checked> = LazyLock::new(|| {
        let is_wanted = std::env::var_os(OPT_OUT).is_none();
        Checked::new(is_wanted.then(unchecked_vectors).flatten())
    });
    &CHOSEN
}

/// Which code [`arithmetic`] runs.
pub fn state() -> State {
    arithmetic().state()
}

/// The vector code by itself, whatever the environment says. `None` if the processor lacks the instructions.
pub fn unchecked_vectors() -> Option<Candidate> {
    #[cfg(target_arch = "x86_64")]
    if let Some(vectors) = ifma::Vectors::new() {
        return Some(Box::new(vectors));
    }
    None
}
