//! What the vault's thread and admission tell each other. No client can make the vault wait here.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use hushvault_kernel::Vault;
use hushvault_kernel::admission::{Pressure, Recent, Usage};
use hushvault_kernel::tuning::MAX_USAGES;
use tokio::time::Instant;

use crate::clock::FleetClock;
use crate::lock;

pub struct AdmissionState {
    /// When the vault's clock read zero.
    epoch: Instant,
    pub clock: FleetClock,
    pub recent: Recent,
    era: AtomicU32,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    usages: Vec<Usage>,
    pressure: Pressure,
}

impl AdmissionState {
    pub fn new() -> Self {
        let (recent, era, notes) = Default::default();
        Self {
            epoch: Instant::now(),
            clock: FleetClock::new(),
            recent,
            era,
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

    pub fn pressure(&self) -> Pressure {
        lock(&self.notes).pressure
    }

    pub fn era(&self) -> u32 {
        self.era.load(Relaxed)
    }

    /// For the vault's thread, which comes by so often that it can skip a turn.
    pub fn exchange(&self, vault: &mut Vault) {
        self.era.store(vault.era(), Relaxed);
        if let Ok(mut notes) = self.notes.try_lock() {
            vault.spread(notes.usages.drain(..));
            notes.pressure = vault.pressure();
        }
    }
}
