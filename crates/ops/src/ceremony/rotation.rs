//! How far a fleet has come in rotating its epoch key, and which copies of its disks can still be opened.

use std::fmt;
use std::ops::Range;

use hushvault_kernel::{Seat, Status, Wholeness};
use serde::Serialize;

/// By one box's signed report. See `Epochs` and `EpochStatus` in the kernel.
#[derive(Debug, PartialEq, Serialize)]
pub struct Rotation {
    pub epoch: u32,
    /// The one that is wanted, and not yet in force.
    pub next: Option<u32>,
    pub dropped_below: u32,
    pub erased_below: u32,
    /// No chip has their keys, seated or retired.
    pub gone: Range<u32>,
    pub keyless: Vec<Seat>,
    pub unswept: Vec<Seat>,
    pub unerased: Vec<Seat>,
    pub departed: Vec<(Seat, u32)>,
    /// Some records are on no seated box.
    pub has_losses: bool,
}

impl Rotation {
    pub fn of(status: &Status) -> Self {
        let (epochs, seats) = (status.in_force.epochs.clone(), status.epochs.clone());
        let epoch = epochs.current.number();
        let first_unexposed = 1 + epochs.departed.last().map_or(0, |(_, last)| *last);
        Self {
            epoch,
            next: Some(epochs.wanted.max(epochs.begun.number())).filter(|it| *it > epoch),
            dropped_below: epochs.dropped,
            erased_below: epochs.gone,
            gone: first_unexposed..epochs.gone.max(first_unexposed),
            keyless: seats.keyless,
            unswept: seats.unswept,
            unerased: seats.unerased,
            departed: epochs.departed,
            has_losses: (status.logs.iter())
                .any(|it| it.wholeness == Some(Wholeness::WholeButForTheLost)),
        }
    }

    /// No later epoch is wanted, and every seat's chip has erased the earlier ones, which it does once its disk is rewritten.
    pub fn is_over(&self) -> bool {
        self.next.is_none() && self.erased_below >= self.epoch
    }
}

/// `None` if there are none.
fn named(epochs: Range<u32>) -> Option<String> {
    match (epochs.start, epochs.last()?) {
        (first, last) if first == last => Some(format!("epoch {first}")),
        (first, last) => Some(format!("epochs {first} to {last}")),
    }
}

impl fmt::Display for Rotation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, keyless, unswept) = (self.epoch, &self.keyless, &self.unswept);
        write!(f, "Epoch {epoch} is in force.")?;
        if epoch == 0 {
            f.write_str(" Its key follows from the fleet's seed, and cannot be erased.")?;
        }
        if !unswept.is_empty() {
            write!(f, " Seats {unswept:?} have yet to rewrite their disks.")?;
        }
        if self.has_losses && self.departed.iter().any(|it| it.1 >= self.dropped_below) {
            f.write_str(
                "\nA retired chip's disk may have the records that are on no box. Start a box from that disk, which opens unless it missed a rotation. Its epochs stay until the records are back, or a rotation that was ordered after the retirement gives them up for good.",
            )?;
        }
        if let Some(next) = self.next {
            write!(f, "\nEpoch {next} is beginning.")?;
        }
        if !keyless.is_empty() {
            write!(f, " Seats {keyless:?} lack its key.")?;
        }
        if let Some(epochs) = named(self.gone.clone()) {
            write!(f, "\nGone from every chip: {epochs}.")?;
        }
        if let Some(epochs) = named(self.erased_below..self.dropped_below) {
            write!(f, "\nSeats {:?} have yet to erase {epochs}.", self.unerased)?;
        }
        for together in self.departed.chunk_by(|a, b| a.1 == b.1) {
            let seats = Vec::from_iter(together.iter().map(|(seat, _)| seat));
            if let Some(epochs) = named(1..together[0].1.saturating_add(1)) {
                let words = "until they are destroyed";
                write!(
                    f,
                    "\nRetired chips of seats {seats:?} may have {epochs}, {words}."
                )?;
            }
        }
        Ok(())
    }
}
