//! What every other folder may use: ids, signatures, the hardware's traits and the tuning.

pub mod hardware;
pub mod keyring;
mod signature;
pub mod tuning;

use hushvault_protocol::bytes::encoded_size;

pub use self::signature::{PublicKey, Signature};

/// How many logs a fleet has. Every log spans every box.
pub const LOGS: usize = 5;

/// A box's place in the fleet, from 0. Only an order can give it to another chip.
pub type Seat = u8;

/// Chosen by the caller and never reused, to match an outcome with its request.
pub type RequestId = u64;

/// Keeps a method for one file of a folder that uses this one. That file names a witness which only it can make, and the compiler
/// allows no second implementation.
pub(crate) trait NeedsWitness {
    type Witness;
}

/// The binary form of everything that boxes store, sign or send to each other.
///
/// It measures first. A buffer that grew would take time, and leave copies of a secret behind.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = vec![0; encoded_size(value)];
    postcard::to_slice(value, &mut bytes).expect("the buffer was made to fit");
    bytes
}

/// For a last field that an earlier format lacks. A ticket's padding reads the same: a default is one byte of zero.
pub(crate) fn if_there<'a, D, T>(from: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'a>,
    T: serde::Deserialize<'a> + Default,
{
    Ok(T::deserialize(from).unwrap_or_default())
}
