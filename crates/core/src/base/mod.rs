//! What every other folder may use: ids, signatures, the hardware's traits and the tuning.

pub mod hardware;
mod signature;
pub mod tuning;

pub use self::signature::{PublicKey, Signature};

/// How many logs a fleet has. Every log spans every box.
pub const LOGS: usize = 5;

/// A box's place in the fleet, from 0. Only an order can give it to another chip.
pub type Seat = u8;

/// Chosen by the caller and never reused, to match an outcome with its request.
pub type RequestId = u64;

/// The binary form of everything that boxes store, sign or send to each other.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always serialize")
}
