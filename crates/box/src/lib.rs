//! The box's body: TLS, disk, chip, metrics. It carries events to the core and effects away.

pub mod admin;
mod certificates;
mod chip;
mod config;
mod factory;

pub use chip::{ChipError, FileChip};
pub use config::{Config, ConfigError, Listen};
pub use factory::Factory;

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("a box cannot run without the system's randomness");
    bytes
}
