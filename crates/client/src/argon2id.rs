//! Argon2id (RFC 9106), in memory that is kept between stretches. Once begun, a stretch runs to its end.

use argon2::{Algorithm, Argon2, Block, Params, Version};
use rayon::prelude::*;
use zeroize::{Zeroizing, optimization_barrier};

use crate::Stretching;

#[derive(Clone, Copy)]
pub struct Pace<'a> {
    pub threads: usize,
    pub may_go_on: &'a (dyn Fn() -> bool + Sync),
}

impl Pace<'_> {
    pub const ALONE: Self = Self {
        threads: 1,
        may_go_on: &|| true,
    };
}

#[derive(Default)]
pub struct Memory(Vec<Block>);

impl Memory {
    pub fn fits(&self, cost: Stretching) -> bool {
        self.0.len() >= cost.memory_kib as usize
    }

    pub fn grow_to(&mut self, cost: Stretching) {
        if !self.fits(cost) {
            self.0 = vec![Block::default(); cost.memory_kib as usize];
        }
    }

    pub fn wipe(&mut self, _threads: usize) {
        self.0.par_chunks_mut(1024).for_each(|blocks| {
            blocks.fill(Block::default());
            optimization_barrier(blocks);
        });
    }
}

pub fn hash(
    password: &[u8],
    salt: &[u8],
    cost: Stretching,
    memory: &mut Memory,
    pace: Pace,
) -> Option<Zeroizing<[u8; 32]>> {
    let _ = pace.threads;
    memory.grow_to(cost);
    let params = Params::new(cost.memory_kib, cost.passes, cost.lanes, None).ok()?;
    let mut output = Zeroizing::new([0; 32]);
    Argon2::new(Algorithm::Argon2id, Version::V0x13, params)
        .hash_password_into_with_memory(password, salt, &mut *output, &mut memory.0)
        .ok()?;
    (pace.may_go_on)().then_some(output)
}
