//! The box's mind, with no sockets, files, clock or threads.
#![allow(unused_variables, dead_code)]

mod api;
pub mod charter;
pub mod hardware;
pub mod keys;
pub mod order;

pub use api::*;

/// How many logs a fleet has. Every log spans every box.
pub const LOGS: usize = 5;

/// A box's place in the fleet, from 0. Only an order can give it to another chip.
pub type Seat = u8;

/// The binary form of everything that boxes store, sign or send to each other.
pub fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types always serialize")
}
