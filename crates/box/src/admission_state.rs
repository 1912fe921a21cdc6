//! What the vault's thread and admission tell each other. No client can make the vault wait here.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hushvault_core::Vault;
use hushvault_core::admission::{Pressure, Recent, Usage};
use hushvault_core::tuning::MAX_USAGES;
use tokio::time::Instant;

use crate::clock::FleetClock;
use crate::lock;

pub struct AdmissionState {
    /// When the vault's clock read zero.
    pub epoch: Instant,
    pub clock: FleetClock,
    pub recent: Recent,
    era: AtomicU32,
    longest_wait_us: AtomicU64,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    usages: Vec<Usage>,
    pressure: Pressure,
}

impl AdmissionState {
    pub fn new() -> Self {
        let (recent, era, longest_wait_us, notes) = Default::default();
        Self {
            epoch: Instant::now(),
            clock: FleetClock::new(),
            recent,
            era,
            longest_wait_us,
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

    /// The vault's pressure, with the longest that a request has waited for its thread since the last call.
    pub fn take_pressure(&self) -> Pressure {
        let threads = Duration::from_micros(self.longest_wait_us.swap(0, Relaxed));
        Pressure {
            threads,
            ..lock(&self.notes).pressure
        }
    }

    pub fn era(&self) -> u32 {
        self.era.load(Relaxed)
    }

    pub fn request_waited(&self, wait: Duration) {
        self.longest_wait_us
            .fetch_max(wait.as_micros() as u64, Relaxed);
    }

    /// For the vault's thread, which comes by so often that it can skip a turn.
    pub fn exchange(&self, now: Duration, vault: &mut Vault) {
        self.era.store(vault.era(), Relaxed);
        if let Ok(mut notes) = self.notes.try_lock() {
            vault.spread(notes.usages.drain(..));
            notes.pressure = vault.pressure(now);
        }
    }
}
