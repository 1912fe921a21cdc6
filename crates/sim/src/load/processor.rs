//! The vault's one thread: work takes time, and what arrives meanwhile waits.

use std::time::Duration;

use super::SCALE;
use crate::process::Input;

/// Round figures for a real box, not measurements: to take a frame or send one, for each byte of it, and to see a
/// try through.
const FRAME: Duration = Duration::from_micros(5);
const BYTE: Duration = Duration::from_nanos(10);
const TRY: Duration = Duration::from_micros(10);

#[derive(Default)]
pub struct Processor {
    free_at: Duration,
    pub waiting: Vec<Input>,
}

impl Processor {
    /// How long new work would wait.
    pub fn delay(&self, now: Duration) -> Duration {
        self.free_at.saturating_sub(now)
    }

    /// There are as many frames as in a real fleet of this size, but each byte stands for several.
    pub fn spend_on_frame(&mut self, now: Duration, bytes: usize) {
        self.free_at = self.free_at.max(now) + FRAME + BYTE * (bytes * SCALE) as u32;
    }

    pub fn spend_on_try(&mut self, now: Duration) {
        self.free_at = self.free_at.max(now) + TRY * SCALE as u32;
    }
}
