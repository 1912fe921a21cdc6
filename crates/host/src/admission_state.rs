//! What the vault's thread tells admission. No client can make the vault wait here.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::clock::FleetClock;
use crate::lock;
use crate::policy::Engine;
use crate::policy::admission::Pressure;
use crate::tuning::{CONTACTS_GLANCE, DISK_PATIENCE, PRESSURE_GLANCE};

pub struct AdmissionState {
    epoch: Instant,
    pub clock: FleetClock,
    notes: Mutex<Notes>,
}

#[derive(Default)]
struct Notes {
    pressure: Pressure,
    noted_at: Duration,
    contacts_due: Duration,
}

impl AdmissionState {
    pub fn new() -> Self {
        Self {
            epoch: Instant::now(),
            clock: FleetClock::default(),
            notes: Mutex::default(),
        }
    }

    fn now(&self) -> Duration {
        self.epoch.elapsed()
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
    pub fn note_pressure(&self, engine: &Engine) {
        let now = self.now();
        if let Ok(mut notes) = self.notes.try_lock()
            && now >= notes.noted_at + PRESSURE_GLANCE
        {
            (notes.pressure, notes.noted_at) = (engine.pressure(), now);
            if notes.noted_at >= notes.contacts_due {
                notes.contacts_due = notes.noted_at + CONTACTS_GLANCE;
                self.clock.note_contacts(Instant::now(), engine.contacts());
            }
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
