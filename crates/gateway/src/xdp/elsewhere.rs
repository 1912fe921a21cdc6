//! Only Linux has XDP, so here there is never a value of this type.

use std::time::Duration;

use crate::Config;

#[derive(Clone, Copy)]
pub enum Xdp {}

impl Xdp {
    pub fn attach(_: &str, _: &Config) -> anyhow::Result<Self> {
        anyhow::bail!("only Linux can")
    }

    pub fn valve(&self, _: usize) -> Self {
        *self
    }

    pub fn take_refused(self) -> u64 {
        match self {}
    }

    pub fn make_room(self, _: usize) {}

    pub fn narrow(self, _: Duration) {}

    pub fn open(self) {}
}
