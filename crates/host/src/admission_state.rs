//! What the vault's thread and admission tell each other. No client can make the vault wait here.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::clock::FleetClock;
use crate::kernel::Usage;
use crate::kernel::tuning::MAX_USAGES;
use crate::lock;
use crate::policy::Engine;
use crate::policy::admission::{Pressure, Recent};
use crate::tuning::DISK_PATIENCE;

pub struct AdmissionState {
    epoch: Instant,
    pub clock: FleetClock,
    pub recent: Recent,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    usages: Vec<Usage>,
    pressure: Pressure,
    noted_at: Duration,
}

impl AdmissionState {
    pub fn new() -> Self {
        let (recent, notes) = Default::default();
        Self {
            epoch: Instant::now(),
            clock: FleetClock::new(),
            recent,
            notes,
        }
    }

    pub fn now(&self) -> Duration {
        self.epoch.elapsed()
    }

    pub fn report(&self, usages: Vec<Usage>) {
        if !usages.is_empty() {
            let posted = &mut lock(&self.notes).usages;
            posted.extend(usages.into_iter().take(MAX_USAGES - posted.len()));
        }
    }

    /// The vault's thread can itself hang with the disk, if its code has to be paged in.
    pub fn pressure(&self) -> Pressure {
        let notes = lock(&self.notes);
        match self.now() > notes.noted_at + DISK_PATIENCE {
            true => Pressure::default(),
            false => notes.pressure,
        }
    }

    /// For the vault's thread, which comes by so often that it can skip a turn.
    pub fn exchange(&self, engine: &mut Engine) {
        if let Ok(mut notes) = self.notes.try_lock() {
            engine.spread(notes.usages.drain(..));
            notes.pressure = engine.pressure();
            notes.noted_at = self.now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_box_whose_vault_has_fallen_silent_does_not_say_that_it_serves() {
        let state = AdmissionState::new();
        lock(&state.notes).pressure.serving = true;
        assert!(state.pressure().serving);
        tokio::time::advance(2 * DISK_PATIENCE).await;
        assert!(!state.pressure().serving);
    }
}
