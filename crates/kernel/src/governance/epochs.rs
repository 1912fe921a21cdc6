//! How far the logs have come in rotating the key that seals their files.

use serde::{Deserialize, Serialize};

use super::SeatHolder;
use super::amendment::InForce;
use crate::base::keyring::Epoch;
use crate::base::{PublicKey, Seat};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs {
    /// An order or a retirement has asked for the epoch with this number, or a later one.
    pub wanted: u32,
    /// The latest whose key boxes may give each other.
    pub begun: Epoch,
    /// How many steps log 0's sweeps had taken by then. They measure the month.
    pub(crate) begun_at_step: u64,
    /// New files are sealed under it.
    pub current: Epoch,
    /// A majority needs no epoch below this number, so each chip erases those once its own disk can do without.
    pub dropped: u32,
    /// Every chip that holds a seat has erased those below this number.
    pub gone: u32,
    /// For each chip that has left the fleet, its seat and the last epoch that it may have. It erases nothing.
    pub departed: Vec<(Seat, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Rotation {
    Begun {
        epoch: Epoch,
        at_step: u64,
    },
    /// A majority of the chips have stored its key. The other logs copy this step, and no other.
    Switched(Epoch),
    /// All before the current one.
    Dropped,
    /// All below this number.
    Gone(u32),
}

impl Epochs {
    pub(super) fn allows(&self, step: Rotation) -> bool {
        match step {
            Rotation::Begun { epoch, .. } => epoch.number() == self.next(),
            Rotation::Switched(epoch) => epoch > self.current,
            Rotation::Dropped => self.dropped < self.current.number(),
            Rotation::Gone(below) => below > self.gone,
        }
    }

    pub(super) fn apply(&mut self, step: Rotation) {
        match step {
            Rotation::Begun { epoch, at_step } => {
                (self.begun, self.begun_at_step) = (epoch, at_step)
            }
            Rotation::Switched(epoch) => {
                (self.current, self.begun) = (epoch, self.begun.max(epoch))
            }
            Rotation::Dropped => self.dropped = self.current.number(),
            Rotation::Gone(below) => self.gone = below,
        }
    }

    pub(crate) fn next(&self) -> u32 {
        self.begun.number().saturating_add(1)
    }

    pub(super) fn want_another(&mut self) {
        self.wanted = self.next();
    }
}

impl InForce {
    /// The chips that are given the epochs' keys: those that have a vote, or are to get one.
    pub fn keyholders(&self) -> impl Iterator<Item = (Seat, PublicKey)> {
        let chips = (0..Seat::MAX).zip(self.charter.seats.iter().map(|it| it.chip));
        chips.filter(|(seat, chip)| *chip != SeatHolder::NOBODY.chip && self.is_wanted(*seat))
    }

    pub(super) fn note_departures(&mut self, keyholders: Vec<(Seat, PublicKey)>) {
        for (seat, chip) in keyholders {
            if !self.is_held_by(seat, &chip) || !self.is_wanted(seat) {
                let last = self.epochs.begun.number();
                self.epochs.departed.push((seat, last));
                self.epochs.want_another();
            }
        }
    }
}
